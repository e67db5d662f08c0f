// One line of a list of incidents or groups.

import { html } from "../vendor/preact-htm.js";
import { count, duration, endOfTickMs, moment, number, plain } from "../format.js";
import { Badge, GroupName, Mark, ShadowMark } from "../parts.js";
import { ruleLink } from "../routes.js";
import { Wait } from "../rule/status.js";
import { lookOf, openIncidentOf, pendingSinceMs } from "../rules.js";

/** A value that is older than this is shown with its age. Sites need say nothing of a group that is far past its limit. */
const RECENT_MS = 5000;
const NAMED_SITES = 2;

export const Row = ({ href, badge, name, context, marks, value, children }) => html`
  <li>
    <a href=${href}>
      ${badge}
      <span class="name"><strong>${name}</strong>${context && html` <small>${context}</small>`}${marks}</span>
      <span class="value">${value}</span>
      <span class="when">${children}</span>
    </a>
  </li>
`;

export const openSince = ({ started_at_unix_ms: startMs }, nowMs) =>
  `since ${moment(startMs)} · ${duration(nowMs - startMs)}`;

/** An incident outlives its rule, and a `by` that has since been changed. It then has no page to lead to. */
export const hasPageIn = (rule, group) => rule?.by.length === Object.keys(group).length && rule.by.every((name) => name in group);

export function PhaseBadge({ incident: { phase } }) {
  return phase === "ended" ? html`<${Badge} look="NOTE">ENDED<//>` : html`<${Badge} look=${phase === "open" ? "FIRING" : "OPEN"} />`;
}

export function IncidentMarks({ incident }) {
  const awaited = incident?.waiting_for ?? [];
  return html`
    ${awaited.length > 0 && html`<${Mark}>waiting for ${awaited.length > NAMED_SITES ? count(awaited.length, "site") : awaited.join(", ")}<//>`}
    ${incident?.shadow && html`<${ShadowMark} />`}
  `;
}

/** What goes with a value: the limit, and why the value may seem not to go with its badge. */
export function Caveats({ limit, status, ageMs }) {
  const words = [
    ageMs > RECENT_MS && `as of ${duration(ageMs)} ago`,
    status?.status === "UNCERTAIN" && "incomplete data",
    status?.recovering_since_tick && "recovering",
    Number.isFinite(limit) && `limit ${plain(limit, 6)}`,
  ];
  return html` <small>${words.filter(Boolean).join(" · ")}</small>`;
}

/** `status` is one of `GET /v1/rules/NAME/groups/worst`. */
export function GroupRow({ rule, status, context, marks, nowMs }) {
  const [look, incident, { latest, limit }] = [lookOf(status, rule), openIncidentOf(status), status];
  const value = latest && html`${number(latest.value, limit)}<${Caveats} limit=${limit} status=${status} ageMs=${nowMs - endOfTickMs(latest.tick)} />`;
  return html`
    <${Row} href=${ruleLink(rule.name, status.group)} badge=${html`<${Badge} look=${look} />`}
      name=${html`<${GroupName} group=${status.group} by=${rule.by} />`} context=${context} value=${value}
      marks=${html`<${IncidentMarks} incident=${incident} />${marks}`}>
      ${incident && openSince(incident, nowMs)}
      ${look === "PENDING" && html`<${Wait} sinceMs=${pendingSinceMs(status)} rule=${rule} nowMs=${nowMs} />`}
    <//>
  `;
}
