import { badge } from "./dom.js";
import { counted, scaled, secondsADay } from "./units.js";

/**
 * An account, as far as the panel reads it. A limit that is null is none.
 * @typedef {object} User
 * @property {string} username
 * @property {string} status
 * @property {string} note
 * @property {string} pool
 * @property {string} created_at
 * @property {string} data_limit_reset_strategy
 * @property {{username: string} | null} admin
 * @property {number | null} expire
 * @property {number | null} on_hold_expire_duration
 * @property {number | null} data_limit
 * @property {number | null} devices
 * @property {number | null} rate_kbit
 * @property {number} [used_traffic]
 * @property {boolean} [used_at_least]
 */

/** @type {Record<string, [string, string]>} */
const states = {
  active: ["active", "good"],
  on_hold: ["on hold", "good"],
  limited: ["data spent", "warn"],
  expired: ["expired", "warn"],
  disabled: ["suspended", "bad"],
};

/** @param {User} user */
export function stateOf(user) {
  return badge(...(states[user.status] ?? [user.status, "bad"]));
}

/** @param {User} user */
export function useOf(user) {
  const used = user.used_traffic === undefined ? "an unknown amount" : scaled(user.used_traffic, "B");
  const period = user.data_limit_reset_strategy === "month" ? " this month" : "";
  return `${user.used_at_least ? "at least " : ""}${used}${user.data_limit ? ` of ${scaled(user.data_limit, "B")}` : ""}${period}`;
}

/**
 * @param {User} user
 * @param {(time: Date) => string} format
 */
export function expiryOf(user, format) {
  if (user.expire) return format(new Date(1000 * user.expire));
  const held = user.on_hold_expire_duration;
  return held ? `${counted(Number((held / secondsADay).toFixed(2)), "day")} after its first use` : "never";
}

/** @param {User} user */
export function pageOf(user) {
  return `#account/${encodeURIComponent(user.username)}`;
}
