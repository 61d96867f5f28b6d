# The Windows app's leaks

**IPv6 addresses went direct.** The list of hosts that bypass the proxy had `<local>`, which means any host with no dot. Python takes `[2001:db8::1]` for one.
The list now has only this computer. The app itself dials a name with no dot directly, if that leads to a private or link-local address, and through the tunnel if it leads elsewhere.

**The port was 1080,** where any program or page would look first. A new installation takes the port that the system offers, and keeps it. An old one keeps its port, since messengers may be set to it.

**Any page could learn the user's address by WebRTC.** A policy stops that in Chrome, Chromium, Brave, Edge and Firefox.
Chromium's `policy_loader_win.cc` reads policies from the user's part of the registry as well as the machine's. We did not find Firefox's loader, and know only its key, `Software\Policies\Mozilla\Firefox`.
By every account that we found, a user can only read their own `Software\Policies`.

| Option | Outcome |
|---|---|
| The app sets the policies while it is connected | Built first, and replaced. It is refused unless the app runs elevated. Microsoft also says that Edge reads this policy only when it starts, which is usually before the app connects. |
| The installer opens those keys to the user | Not built. Any of the user's programs could then set any policy of the browser. |
| The app edits each browser's preferences | Tried, as below. A running browser writes its own copy back, and a profile that is made later has none. |
| The installer sets them in one elevated step, until the app is uninstalled | Kept. The price is that Chromium's calls use TCP even with no tunnel, which the installer says before it asks. |

The elevated step may run as another user, so it is given the user's name. It sets only values that were absent, and leaves a receipt for each, by which the uninstaller removes only those.
Both first try with no elevation, so an upgrade asks nothing.

**Tried, with no administrator.** A script set `webrtc.ip_handling_policy` to `disable_non_proxied_udp` in the `Preferences` file of a real Chromium 156, on Linux. A page then started a call, and reported whether it was offered a UDP socket.

| The file was edited | The page got a UDP socket |
|---|---|
| Never | Yes |
| While the browser was closed | No |
| While it ran | Yes. The browser then dropped the value from the file, so it leaked after its restart too. |
| For another profile than the one in use, which was made later | Yes |

So the edit holds only for a profile that exists and is closed, and a user usually runs the installer with the browser that fetched it still open. An app that retried until the browser closed would leak until then, and for each new profile.
It did not go into the app. Firefox's `user.js`, which is read only at a start, was not tried, and nor was any browser on Windows.

**What is left.** If no administrator agrees, the leak stays, and the installer says so. Microsoft's page for `WebRtcLocalhostIpHandling` says that it does not apply to a profile with a Microsoft account.
The status page tests the browser that shows it. Under Wine the installer sets the policies and the uninstaller removes them. Wine refuses nothing, so the request for elevation has never run, and no browser has read these keys.
