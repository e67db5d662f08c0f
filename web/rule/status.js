// What the pages of a rule and of a group both say about a status.

import { html } from "../vendor/preact-htm.js";
import { duration, moment } from "../format.js";
import { LostSites, sitesToCheck } from "../incidents/lost.js";
import { Fact, Notice, Shape, SiteNames } from "../parts.js";
import { evidenceAgeMs, openIncidentOf, pendingSinceMs } from "../rules.js";

/** The short form of the runbook's table, by `reason_code`. */
const ADVICE = {
  missing_sites: "Put a site that will be away for long in maintenance, or retire it.",
  duplicate_site:
    "Stop the process that should not use the name. If you cannot account for it, revoke the site.",
  filling: "Wait. It takes longest at the busiest site.",
  lacks_field: "Wait one window.",
  short_log: "Wait until the log is as long as the window and any offset, plus forget_after if the rule fires for a group that goes silent.",
  too_many_groups: "Raise the rule's max_groups or max_key_bytes, or keep the stray values out with where.",
  key_too_long: "Raise the rule's max_key_bytes.",
  store_behind: "See \"The store\" in the runbook. Sites keep their rules and go on counting meanwhile.",
  no_sites: "Compare the rule's sites and by with the sites' labels.",
  no_table: "Compare the rule's table with safezone tables list, and apply the table if it is missing.",
  maintenance: "This clears when one of its sites is back.",
  no_keys: "Compare a line of that site's log with the fields that the rule reads.",
  unknown_past: "If its value is across, treat it as an incident: it fires once its for is over. Otherwise this clears after keep_firing_for.",
  late_records: "Look at the backlog of that site's shipper, and at the clock that stamps its records.",
  source_down: "safezone sources list names the sources that lag, and their own logs say why. Retire one that is gone for good with safezone sources retire.",
  input_blocked: "The site's /readyz and its log say why. This clears when it takes a batch again.",
  lost_input: "Read the site's log for the cause. This clears when the loss has left the window, or forget_after later if the rule fires for a group that goes silent. The site's page has the command that gives it up sooner.",
  too_few_records: "Check that records are arriving in time, and the rule's filter and fields' names. A rule with an offset also needs records from that long ago.",
  no_variance: "A shipper may be filling the field with a default, or it needs decimals.",
  out_of_domain: "Mend the formula, as with max(…, 1).",
};

/** Whatever there is to say beyond the badge. A grouped rule leaves its waits to the list of groups. */
export function Notices({ status, look, rule, lost, nowMs }) {
  const sinceMs = (status.group || !rule.isGrouped) && pendingSinceMs(status);
  const hasLost = sitesToCheck(lost).length > 0;
  return html`
    ${hasLost && html`<${LostSites} lost=${lost} missing=${status.missing_sites} />`}
    ${status.status === "UNCERTAIN" && !(hasLost && status.reason_code === "missing_sites") && html`<${WhyUncertain} status=${status} look=${look} hasLost=${hasLost} />`}
    ${
      sinceMs &&
      html`
      <${Notice} look="PENDING" title="Past the limit since ${moment(sinceMs)}">
        <p>It fires once that has lasted ${duration(rule.for_ms)}.</p>
        <${Wait} sinceMs=${sinceMs} rule=${rule} nowMs=${nowMs} />
      <//>
    `
    }
    ${
      status.excluded_sites.length > 0 &&
      html`<p class="aside"><${Shape} look="NOTE" /><span>Left out for maintenance: <${SiteNames} names=${status.excluded_sites} /></span></p>`
    }
  `;
}

function WhyUncertain({ status, look, hasLost }) {
  const { reason, reason_code, partial, missing_sites } = status;
  const finding = partial?.across
    ? "The data that did arrive is past the limit, so this fires all the same. "
    : partial && "It is not firing on the data that did arrive. ";
  const page = look === "OPEN" && !hasLost && "Its page stays open until the data show that the failure is over.";
  const tone = { ACROSS: "UNCERTAIN", OPEN: "OPEN", CALM: "CALM" }[look] ?? "UNCERTAIN";
  return html`
    <${Notice} look=${tone} title="${partial ? "Incomplete data" : "Uncertain"}: ${reason}">
      <p>${finding}${page}</p>
      <p>${!hasLost && missing_sites.length > 0 && html`Check <${SiteNames} names=${missing_sites} />. `}${ADVICE[reason_code]}</p>
    <//>
  `;
}

/** How much of `for` has passed. */
export function Wait({ sinceMs, rule, nowMs }) {
  const waitedMs = Math.min(nowMs - sinceMs, rule.for_ms);
  return html`
    <span class="wait">
      <span class="track"><i class="bar" style=${{ width: `${(100 * waitedMs) / rule.for_ms}%` }}></i></span>
      ${duration(waitedMs)} of ${duration(rule.for_ms)}
    </span>
  `;
}

/** `changes` are the alert's own, newest first. A new leader restates a status, which does not make it younger. An outage does. */
export function Since({ status, rule, was, changes, lastIncident, nowMs }) {
  if (!status) return html`<${Fact} name="In this status" note=${was && `was ${was.toLowerCase()}`}>—<//>`;
  if (openIncidentOf(status)) {
    const startMs = status.incident.started_at_unix_ms;
    return html`<${Fact} name="Incident open for" note="since ${moment(startMs)}">${duration(nowMs - startMs)}<//>`;
  }
  // A calm key shares its rule's doubts without a change of its own, so its changes do not say how old its status is.
  if (rule.isKeyed) {
    const endMs = lastIncident?.ended_at_unix_ms;
    const note = endMs ? `it ended at ${moment(endMs)}` : lastIncident === null && "none is on record";
    return html`<${Fact} name="Last incident" note=${note}>${endMs ? `${duration(nowMs - endMs)} ago` : "—"}<//>`;
  }
  const earlier = [status, ...changes.filter((change) => change.epoch < status.epoch)];
  const first = earlier.find((_, i) => earlier[i + 1]?.status !== status.status);
  const sinceMs = Math.max(first.changed_at_unix_ms, rule.outages.at(-1)?.to_unix_ms ?? 0);
  const mayBeOlder = first === earlier.at(-1) && sinceMs === first.changed_at_unix_ms;
  return html`
    <${Fact} name="In this status" note="${status.status} since ${moment(sinceMs)}${mayBeOlder ? ", as far as is on record" : ""}">
      ${duration(nowMs - sinceMs)}
    <//>
  `;
}

export const Evidence = ({ status, nowMs, leaseMs }) => html`
  <${Fact} name="Last checked" note="up to ${duration(leaseMs)} ago is normal">${status ? `${duration(evidenceAgeMs(status, nowMs))} ago` : "—"}<//>
`;
