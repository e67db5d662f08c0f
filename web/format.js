// Numbers, times and durations, as people read them.

export const TICK_MS = 100;

/** A tick's records are all in at its end. */
export const endOfTickMs = (tick) => (tick + 1) * TICK_MS;

const significant = (value, digits) => {
  const size = Math.abs(value);
  if (size !== 0 && (size < 1e-4 || size >= 1e12)) return value.toExponential(digits - 1);
  return value.toLocaleString("en", { minimumSignificantDigits: digits, maximumSignificantDigits: digits });
};

/** With as many digits as it takes to tell the value from the limit. */
export function number(value, limit) {
  let digits = 4;
  limit ??= NaN;
  while (digits < 12 && value !== limit && significant(value, digits) === significant(limit, digits))
    digits += 1;
  return significant(value, digits);
}

export const signed = (value) => `${value < 0 ? "−" : "+"}${significant(Math.abs(value), 3)}`;

export const plain = (value, digits = 12) => value.toLocaleString("en", { maximumSignificantDigits: digits });

export const count = (n, noun) => `${plain(n)} ${noun}${n === 1 ? "" : "s"}`;

export function duration(ms) {
  const s = Math.floor(Math.max(ms, 0) / 1000);
  const pair = (large, unit, small, smallUnit) =>
    `${Math.floor(large)} ${unit}${small >= 1 ? ` ${Math.floor(small)} ${smallUnit}` : ""}`;
  if (s < 60) return `${s} s`;
  if (s < 3600) return pair(s / 60, "min", s < 600 ? s % 60 : 0, "s");
  if (s < 86400) return pair(s / 3600, "h", (s / 60) % 60, "min");
  return pair(s / 86400, "d", (s / 3600) % 24, "h");
}

export const clock = (unixMs) => new Date(unixMs).toLocaleTimeString("en-GB");

/** The time of day, after the date unless that is today's. */
export function moment(unixMs) {
  const date = new Date(unixMs);
  if (date.toDateString() === new Date().toDateString()) return clock(unixMs);
  return `${date.toLocaleDateString("en-GB", { day: "numeric", month: "short" })} ${clock(unixMs)}`;
}

export const timeZone = () => Intl.DateTimeFormat().resolvedOptions().timeZone;

/**
 * A key comes from outside. Characters that cannot be seen, or that turn the text after them around, would let it
 * pass for another, so they are spelled out.
 */
export function printable(key) {
  const spelled = (character) => `\\u{${character.codePointAt(0).toString(16)}}`;
  return key === "" ? "(empty)" : key.replace(/[\p{C}\p{Zl}\p{Zp}]|^\s|\s$|(?<=\s)\s|[^\S ]/gu, spelled);
}

/** Of two forms of a word, the one that goes with these things. */
export const agreeing = (things, one, many) => (things.length === 1 ? one : many);

export const percent = (share) => `${(100 * share).toFixed(1)}%`;
