export const secondsADay = 86400;
export const gigabyte = 1e9;

/**
 * @param {number} amount
 * @param {string} unit
 */
export function scaled(amount, unit) {
  const prefixes = ["", "k", "M", "G", "T", "P"];
  const power = Math.min(Math.floor(Math.log10(Math.max(amount, 1)) / 3), prefixes.length - 1);
  return `${Number((amount / 1000 ** power).toFixed(2))} ${prefixes[power]}${unit}`;
}

/** @param {number} share */
export function percent(share) {
  return `${Math.round(100 * share)}%`;
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function counted(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {Date} time */
export function relative(time) {
  const seconds = (time.getTime() - Date.now()) / 1000;
  /** @type {[Intl.RelativeTimeFormatUnit, number][]} */
  const units = [["day", secondsADay], ["hour", 3600], ["minute", 60]];
  const [unit, length] = units.find(([, size]) => Math.abs(seconds) >= 2 * size) ?? ["second", 1];
  return new Intl.RelativeTimeFormat("en").format(Math.round(seconds / length) || -0, unit);
}

/** @param {Date} time */
export function moment(time) {
  return `${time.toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" })} (${relative(time)})`;
}
