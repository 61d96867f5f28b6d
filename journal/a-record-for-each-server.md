# A record for each server

## The problem

Independent testers, all models, showed twenty ways in which `setup` ended well and left a broken or open network. Most had one cause: nothing said what a server was meant to run.
Setup guessed a server's identity from an IP address in the links, in a key's name and in `logins.json`, and guessed its progress from which files existed. Each guess was right for the first run, and wrong after a CDN, a new address, a lost disk, a retirement or Ctrl-C.

## The design

`servers/servers.json` has a record for each server: an id, its address, its login, its nodes and its accounts service. A run has four steps.

1. It finds the record by the delegated key that the server holds, then by its nodes' files, and last by its address.
2. It updates the record from what it sees, since the operator may have edited the service's flags or removed the service.
3. It plans (plan.go), and saves the record.
4. It applies the whole record, whatever an earlier run may have done.

A step that is still due is derived where it can be, and noted where it cannot.

| Still due | How the next run knows |
|---|---|
| Revoking a replaced key | Every key with the server's id, but the present one, is to be revoked. |
| Naming a new host in links | The record has the host that it replaces. If the network's host has changed since, the move is off, so a forgotten run cannot undo a later choice. |
| Restarting the service | A file `accounts.changed` is made on the server before the change, and removed after the restart. |
| Adding nodes | The relay comes last, so a server is complete if it has had a relay since its oldest exit in service. |

## Options

These were weighed by reading, and only the last was built.

| Option | Outcome |
|---|---|
| Mend each guess | Nine of the cases were in four conditions, of which two had been added for earlier bugs. |
| Keep the record on the server | A lost disk and a seizure are just when the server cannot be asked. |
| Keep it in the signed log | That would outlast a restored folder, but logins and paths belong to one computer, and it needs a new table. |
| **Keep it in the folder, and infer what is missing from the log** | Chosen. The inference is needed anyway for servers of releases 0.4 and 0.5, and it covers a restored folder too. |

An inferred record takes its id from its exits' zone or its address, which is how earlier releases named keys. So a seizure finds the machine's key with no file at all.

## What a seizure does

`node retire --seized` revokes the machine's keys, and takes its address out of new links. It names the machine's other nodes and does not retire them, since a retirement cannot be undone and the operator may know that only one file was stolen.
With `--offline` it revokes the key in the folder. Leaving that to a later repeat would let the next command tell the exits of the seizure while the key still worked. The cost is that the exits must be asked within a day for the key's last changes.

## What it does not cover

If a server of release 0.5 loses its disk before any later run has recorded it, and its pages are behind a CDN, the port is taken to be that release's default.
