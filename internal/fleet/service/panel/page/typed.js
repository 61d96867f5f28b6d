// Numbers are typed into plain fields and read here. A browser's own number field drops the keys that it
// does not know, which would lift a limit or multiply it, and it turns with the mouse's wheel.

import { Refusal } from "./api.js";
import { gigabyte, secondsADay } from "./units.js";

const maxDevices = 32;
const maxGigabytes = 1e6;
/** An expiry is stored in 32 bits. */
const lastExpiry = 2 ** 32 - 1;

/** @type {Record<string, number>} */
const sizes = { "": gigabyte, mb: 1e6, gb: gigabyte, tb: 1e12 };

/**
 * Reads a form's days and gigabytes. An empty field gives zero.
 * @param {Record<string, string>} fields
 */
export function amountsOf(fields) {
  const maxDays = Math.floor((lastExpiry - Date.now() / 1000) / secondsADay);
  return { seconds: countOf("Days", fields.days, maxDays) * secondsADay, bytes: bytesOf(fields.gigabytes) };
}

/** @param {Record<string, string>} fields */
export function devicesOf(fields) {
  return countOf("Devices", fields.devices, maxDevices);
}

/**
 * @param {string} label
 * @param {string | undefined} typed
 * @param {number} most
 */
function countOf(label, typed, most) {
  if (!typed) return 0;
  const text = inLatin(typed);
  const count = /^\d+$/.test(text) ? Number(text) : 0;
  if (count < 1 || count > most) throw new Refusal(`${label}: give a whole number from 1 to ${most}.`);
  return count;
}

/** @param {string | undefined} typed */
function bytesOf(typed) {
  if (!typed) return 0;
  const [, number = "", unit = ""] = /^(\d*[.,\u066b]?\d+) ?([mgt]b)?$/.exec(inLatin(typed)) ?? [];
  if (/^[1-9]\d{0,2},\d{3}$/.test(number)) throw new Refusal("Data: that comma could mark thousands or a fraction. Leave it out, or use a point.");
  const bytes = Math.round(Number(number.replace(/[,\u066b]/, ".")) * (sizes[unit] ?? 0));
  if (bytes < 1e6 || bytes > maxGigabytes * gigabyte) throw new Refusal("Data: give an amount from 1 MB to 1000 TB, such as 50, 1.5 or 500 MB.");
  return bytes;
}

/**
 * Turns wide, Arabic and Persian digits into Latin ones, and drops the marks of direction that come with them.
 * @param {string} typed
 */
function inLatin(typed) {
  const digit = /[\uff10-\uff19\u0660-\u0669\u06f0-\u06f9]/g; // each zero's code is a multiple of 16
  return typed.replace(digit, (found) => String(found.charCodeAt(0) % 16)).replace(/\p{Cf}/gu, "").trim().toLowerCase();
}
