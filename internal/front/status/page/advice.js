// Fills in the settings that keep a browser inside the tunnel. docs/use/start.md has the
// same ones, and journal/browser-advice.md says what each of them stops.

import { byId, text } from "./words.js";

// Both browsers are given the HTTP proxy, since neither can send a SOCKS password.
/** @param {string} address */
export function showProxy(address) {
  const url = new URL(`http://${address}`), host = url.hostname.replace(/^\[|\]$/g, ""), port = url.port || "80";
  byId("proxy").textContent = `${url.hostname}:${port}`;
  byId("chrome").textContent = [
    `--proxy-server="http://${url.hostname}:${port}"`,
    "--webrtc-ip-handling-policy=disable_non_proxied_udp",
    `--host-resolver-rules="MAP * ^NOTFOUND, EXCLUDE ${host}"`,
  ].join(" ");
  byId("firefox").textContent = Object.entries({
    "network.proxy.type": 1,
    "network.proxy.http": host,
    "network.proxy.http_port": port,
    "network.proxy.ssl": host,
    "network.proxy.ssl_port": port,
    "network.proxy.failover_direct": false,
    "network.proxy.allow_bypass": false,
    "network.dns.disabled": true,
    "media.peerconnection.ice.proxy_only": true,
    "media.peerconnection.ice.obfuscate_host_addresses": false,
  }).map(([name, value]) => `${name} = ${value}`).join("\n");
}
showProxy(location.host);

// callsLeak reports whether this browser would open a UDP socket for a call. It names no server, so it asks none.
async function callsLeak() {
  if (!window.RTCPeerConnection) return false;
  const call = new RTCPeerConnection();
  /** @type {Promise<boolean>} */
  const found = new Promise((resolve) => {
    call.addEventListener("icecandidate", ({ candidate }) => {
      if (!candidate || / udp /i.test(candidate.candidate)) resolve(Boolean(candidate));
    });
    call.addEventListener("iceconnectionstatechange", () => {
      if (call.iceConnectionState === "failed") resolve(false);
    });
  });
  call.createDataChannel("");
  await call.setLocalDescription();
  return found.finally(() => call.close());
}

byId("advice").addEventListener("toggle", async () => {
  const leaks = await callsLeak();
  const calls = byId("calls");
  calls.dataset.leaks = String(leaks);
  calls.dataset.text = leaks ? "advice_leaks" : "advice_safe";
  calls.textContent = text(calls.dataset.text);
}, { once: true });
