# A list of domestic sites

## The problem

A trial as a new user showed that neither app takes rules for sites, so a domestic bank sees a foreign address and refuses it. Android could only leave out whole apps, which is no help in a browser.
The command had `--direct-file`, but each user had to find a list and keep it fresh.

## How the list travels

None of the options that lost was built. They were ruled out by size.

| Option | Why not, or why |
|---|---|
| In the link | A link is already too long at 532 to 1,750 characters, and a change would need a new one. |
| With the relay list, in the session's own messages | Every client would pay for up to 1 MiB, also those that never turn it on, and in the moment when it has just connected. |
| At the short address or a mirror | The fetch goes outside the tunnel and costs a dial, and a network need not have either. |
| **A stream that the exit answers itself** | It has flow control, repair and failover for nothing, costs no dial, and needs no new frame. An earlier exit takes it for a look-up of a name under `.invalid`, and answers in five bytes at most. |

Between the operator and the exits it is one cell of the signed log. A row for each name, as denials have, would make small changes cheap, but then the client could not check the whole against one signature.
Exits copy the cell only when its stamp has risen, since they look at the log at every change of the fleet.

The client fetches nothing until the user turns the list on or asks to see it. So the apps cannot hide the switch on a network that has no list, but a user who does not care pays nothing.

## Precedence

Adding the list to the user's own set of rules would have been least work. There the most specific pattern wins, so the operator's `bank.ru` would have beaten the user's `--tunnel ru`.
The list is therefore a second set, which is asked only if no rule of the user's matches. A listed name must also pass the user's rules for addresses, which the code did already for `--tunnel-only`.

A name under a listed top-level domain is anybody's to register and to point at 127.0.0.1 or the user's router. So a listed name that leads to a private address is tunnelled.

## How wide it may be

Refusing every top-level domain would refuse the most useful line of a Russian or Iranian list. Allowing only countries' would still allow `io`, `me` and `tv`, and refuse `moscow`.
So there is a short list of worldwide ones that are refused, a limit of 64 on the others, and every whole one is named beside the switch. For ranges, a limit on each is not enough, since 256 ranges of /8 are a default route. Their sum is bounded too.
China's announced ranges, as gaoyifan/china-operator-ip lists them, hold a fifteenth of IPv4 and less than a /17 of IPv6. The first bound for IPv6 was a /12. That is sixteen ranges of /16, which can cover
nearly every large network, so it is now a /14.

## What went wrong

The first version published a list that no exit served. Exits wake only for entries that could bar somebody, and the list is not one. The Android test missed it, since it denied the origin after publishing, which woke them.
The test with 100,000 names did those steps in the other order, and failed.

## A trial from the manual

A second reader ran real processes in namespaces, with an origin that tells each visitor's address and a name server that logs who asks. These public lists were taken as they are, and none was refused:

| List | Names | Ranges | Whole top-level domains |
|---|---|---|---|
| v2fly/domain-list-community's `cn`, with China's ranges | 8,884 | 5,666 | 48 |
| Its `category-ru` | 2,493 | | 12 |
| Its `category-ir` | 384 | | 2 |
| hxehex/russia-mobile-internet-whitelist, three files one at a time | 910 | 30,228 and 141,664 | 0 |

Lists of URLs, spans of addresses, lines from a JSON file and several sites on one line are refused with the line's number, and the earlier list stays. A Clash rule set and UTF-16 are read.

**One fault was found.** With `--tun` on a machine that has guests, a listed name that led to a host on the LAN got that host's real address, as the names in a user's own rules do. The check for private addresses was made only when dialling.
The Windows app had the same gap by its code, since that check gave way to a `direct` rule for the address, and the app has one for 192.168.0.0/16. Both now ask `ListedNameStrays`, and only a rule for the name lets it lead to a private address.

No unlisted name was looked up outside the tunnel or went direct in these cases:

- The proxy, `--tun`, a router's guest, and a gateway with wireguard-go. The user's `--tunnel` and `--block` won over the list at the proxy, and `--tunnel` with `--tun`.
- An unlisted name whose address is in a listed range, and a search domain under a listed top-level domain.
- A changed or withdrawn list, and a start in the same folder with another network's link. `relink` refuses such a link.
- An exit of the fourth release, which answers that there is no list. Once upgraded, it served the one that had been published meanwhile.
- The switches of the Windows app's page, clicked in Chromium with the app's code running on Linux.

With `--keep-kill-switch` and the client stopped, listed sites were blocked like the rest.

## Plain TCP

The switches had been tested only as far as the settings. `TestPlainTCPStopsRelaysAcknowledgingHoles` now counts holes at the middlebox for a client, a gateway, a hop and the Android core.
The Windows app's code was tried once on Linux, uploading for 14 s at 10% loss with no UDP. The relay acknowledged 2,568 holes in 25,706 segments with the switch off, and none in 30,694 with it on.
For OpenWrt, a test shows only that the option becomes the client's flag.

## A release

`make release VERSION=1.0.0-rc1` was run, and its printed command given to a network. All 14 links on an account's page then led to a file, and the checksums held.
The Debian packages were missing from the folder without a word. The script looked for a tilde in place of the version's hyphen, which our packages keep.
