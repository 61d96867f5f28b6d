# The Windows app's leaks

**IPv6 addresses went direct.** The list of hosts that bypass the proxy had `<local>`, which means any host with no dot. Python takes `[2001:db8::1]` for one.
The list now has only this computer. The app itself dials a name with no dot directly, if that leads to a private or link-local address, and through the tunnel if it leads elsewhere.

**The port was 1080,** where any program or page would look first. A new installation takes the port that the system offers, and keeps it. An old one keeps its port, since messengers may be set to it.

**Any page could learn the user's address by WebRTC.** While it has the system's proxy, the app now sets a policy for Chrome, Chromium, Brave, Edge and Firefox.
It sets only values that were absent, records them on the disk first, and removes them with the proxy, also after a crash.

That is not yet a whole cure. As far as we know, Windows lets only an elevated program write under a user's `Software\Policies`, and the app asks for no elevation. When it is refused, it goes on without the policies.
An elevated step in the installer could open those keys to the user, but then any of the user's programs could set any policy of the browser. We did not build that without a Windows to try it on.

The logic is tested against a stand-in for the system. No real Windows, and no browser that reads these policies, was run.
