// What the page may say of a rule or a group. Every view takes that from `judge` or `lookOf`.

import { endOfTickMs, plain } from "./format.js";
import { wordOf } from "./parts.js";

/** An exact value this recent is shown rather than an estimate. */
const FRESH_MS = 2000;

/** A rule may look calm while one of its sites is missing, or up to this share of them. */
const ORDINARY_MISSING_SHARE = 0.1;

/**
 * A look is a status as on-call needs it, the worst first. ACROSS, OPEN and CALM are all UNCERTAIN, told apart by the
 * partial finding and the incident. PENDING is waiting out `for`. NEW has no status yet, and UNKNOWN none that can be trusted.
 */
export const LOOKS = ["FIRING", "ACROSS", "OPEN", "PENDING", "UNCERTAIN", "NEW", "CALM", "SAFE", "UNKNOWN"];

export const openIncidentOf = (status) => (status?.incident?.state === "open" ? status.incident : null);

/** The look of a status, or of a past change, of `rule` or one of its groups. */
export function lookOf(status, rule, groupCounts) {
  if (!status) return "NEW";
  if (status.status === "FIRING") return "FIRING";
  if (status.partial?.across) return "ACROSS";
  if (openIncidentOf(status) || groupCounts?.unresolved) return "OPEN";
  if (pendingSinceMs(status)) return "PENDING";
  if (status.status === "SAFE") return "SAFE";
  const lacksOnlyAFew =
    status.reason_code === "missing_sites" && status.missing_sites.length <= mayLack(rule);
  // A grouped rule's own change does not say whether the page of one of its groups was open.
  const hasNoPage = status.group || groupCounts || rule?.by.length === 0;
  const isBlind = status.reasons?.some((it) => it.reason_code !== "missing_sites");
  return status.partial && lacksOnlyAFew && !isBlind && hasNoPage ? "CALM" : "UNCERTAIN";
}

const isSiteLabel = (name) => name.startsWith("site.");

/** With groups of site labels, a few of the fleet's sites may be most of one group's. */
function mayLack(rule) {
  const isOverOneSet = rule && !rule.by.some(isSiteLabel);
  return isOverOneSet ? Math.max(1, rule.site_count * ORDINARY_MISSING_SHARE) : 1;
}

/** A grouped rule is UNCERTAIN if one region is, and that must not hide another region that fires. */
function lookOfRule(rule) {
  const own = lookOf(rule.current ?? rule.last_change, rule, rule.groups);
  if (rule.groups?.firing) return "FIRING";
  if (rule.groups?.pending && LOOKS.indexOf(own) > LOOKS.indexOf("PENDING")) return "PENDING";
  return own === "CALM" && rule.groups?.out_of_domain ? "UNCERTAIN" : own;
}

/** A rule's `limit`, which is NaN if only rows give one, and its `condition` in words. `above` is null only if it fires below. */
function limitOf({ above, below, table }) {
  const [limit, column] = [above ?? below ?? NaN, table?.above ?? table?.below];
  const side = (above ?? table?.above ?? null) === null ? "below" : "above";
  const usual = Number.isNaN(limit) ? "" : `, or else ${plain(limit, 6)}`;
  const condition = column ? `${side} its ${column}${usual}` : `${side} ${plain(limit, 6)}`;
  return { limit, condition, above: side === "above" ? limit : null };
}

/** A rule with the limit of a key, or that which a cut was judged by. A key that has none can never fire. */
export function withOwnLimit(rule, own) {
  if (!own || (own.limit === null && !rule.table)) return rule;
  if (own.limit === null) return { ...rule, limit: NaN, condition: "never", recover_at: null, hasNoLimit: true };
  const side = rule.above === null ? "below" : "above";
  return { ...rule, ...limitOf({ [side]: own.limit }), recover_at: own.recover_at ?? null, hasNoLimit: false };
}

/**
 * The rules of `GET /v1/rules`, the worst first. Without contact each is UNKNOWN, and keeps only a bad
 * last look, as `was`. So is one that has had a status and has none now, as after a takeover.
 */
export function judge(answer, inContact) {
  return answer.rules
    .toSorted((a, b) => LOOKS.indexOf(lookOfRule(a)) - LOOKS.indexOf(lookOfRule(b)))
    .map((rule) => {
      const look = lookOfRule(rule);
      const was = ["SAFE", "CALM"].includes(look) ? null : wordOf(look);
      const known = inContact && !rule.last_change
        ? { look, reading: reading(rule, answer.now_unix_ms) }
        : { look: "UNKNOWN", current: null, groups: null, reading: null, was };
      return {
        ...rule,
        outages: answer.outages ?? [],
        ...limitOf(rule),
        isGrouped: rule.by.length > 0,
        isKeyed: !rule.by.every(isSiteLabel),
        ...known,
      };
    });
}

/** The best value to show, and what kind of value it is. */
function reading({ current, exact, estimate }, nowMs) {
  const isPartial = current?.status === "UNCERTAIN";
  if (!current || !exact || (isPartial && !current.partial)) return null;
  const atMs = endOfTickMs(exact.tick);
  if (estimate !== null && nowMs - atMs > FRESH_MS) {
    return { value: estimate, isEstimate: true, kind: isPartial ? "estimate, incomplete" : "estimate" };
  }
  return { value: exact.value, atMs, kind: isPartial ? "incomplete" : "exact" };
}

/** Whether a change of a value takes it toward a rule's limit. */
export const isTowardFiring = (rule, change) => (rule.above === null ? change < 0 : change > 0);

/** While a status is UNCERTAIN, it is the wait of its partial finding that can end in a page. */
export function pendingSinceMs(status) {
  const tick = status.partial?.pending_since_tick ?? status.pending_since_tick;
  return tick ? endOfTickMs(tick) : null;
}

/** The value at a change's cut, whole or partial. */
export const valueAt = (change) => change.value ?? change.partial?.value ?? null;

export const evidenceAgeMs = (current, nowMs) =>
  Math.max(nowMs - endOfTickMs(current.checked_through_tick), 0);

/** The sites that any rule lists in `field`, each once. */
export const sitesIn = (rules, field) => [...new Set(rules.flatMap((rule) => rule.current?.[field] ?? []))];

export const rulePath = (name) => `rules/${encodeURIComponent(name)}`;
