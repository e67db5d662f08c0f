// What the page may say of a rule. Every view takes its statuses from `judge`.

import { endOfTickMs, plain } from "./format.js";

/** An exact value this recent is shown rather than an estimate. */
const FRESH_MS = 2000;

const WORST_FIRST = ["FIRING", "UNCERTAIN", "PENDING", "SAFE", "UNKNOWN"];

/**
 * The rules of `GET /v1/rules`, the worst first. Without contact each is UNKNOWN, and keeps only a bad
 * last status, as `was`.
 */
export function judge(answer, inContact) {
  const rank = ({ current }) =>
    WORST_FIRST.indexOf(current?.status ?? "PENDING") - (current?.partial?.across ? 0.5 : 0);
  return answer.rules
    .toSorted((a, b) => rank(a) - rank(b))
    .map((rule) => {
      const last = rule.current?.status ?? "PENDING";
      const limit = rule.above ?? rule.below;
      const condition = `${rule.above === null ? "below" : "above"} ${plain(limit, 6)}`;
      const known = inContact
        ? { status: last, reading: reading(rule, answer.now_unix_ms) }
        : { status: "UNKNOWN", current: null, reading: null, was: last === "SAFE" ? null : last };
      return { ...rule, limit, condition, ...known };
    });
}

/** The best value to show, and what kind of value it is. */
function reading({ current, exact, estimate }, nowMs) {
  const isPartial = current?.status === "UNCERTAIN";
  if (!current || !exact || (isPartial && !current.partial)) return null;
  const atMs = endOfTickMs(exact.tick);
  if (estimate !== null && nowMs - atMs > FRESH_MS) {
    return { value: estimate, isEstimate: true, kind: isPartial ? "partial estimate" : "estimate" };
  }
  return { value: exact.value, atMs, kind: isPartial ? "partial" : "exact" };
}

export const evidenceAgeMs = (current, nowMs) =>
  Math.max(nowMs - endOfTickMs(current.checked_through_tick), 0);

export const missingSites = (rules) => new Set(rules.flatMap((rule) => rule.current?.missing_sites ?? []));

export const rulePath = (name) => `rules/${encodeURIComponent(name)}`;
