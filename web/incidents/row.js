// One line of a list of incidents or groups.

import { html } from "../vendor/preact-htm.js";
import { duration, endOfTickMs, moment, number } from "../format.js";
import { Badge, GroupName } from "../parts.js";
import { ruleLink } from "../routes.js";
import { Wait } from "../rule/status.js";
import { lookOf, openIncidentOf, pendingSinceMs } from "../rules.js";

/** A value that is older than this is shown with its time. */
const RECENT_MS = 30_000;

export const Row = ({ href, badge, name, context, value, children }) => html`
  <li>
    <a href=${href}>
      ${badge}
      <span class="name"><strong>${name}</strong>${context && html` <small>${context}</small>`}</span>
      <span class="value">${value}</span>
      <span class="when">${children}</span>
    </a>
  </li>
`;

export const openSince = ({ started_at_unix_ms: startMs }, nowMs) =>
  `since ${moment(startMs)} · ${duration(nowMs - startMs)}`;

/** Why a value may seem not to go with its badge. */
export const Caveats = ({ status }) =>
  [status.status === "UNCERTAIN" && "partial", status.recovering_since_tick && "recovering"]
    .filter(Boolean)
    .map((word) => html` <small>${word}</small>`);

/** `status` is one of `GET /v1/rules/NAME/groups/worst`. */
export function GroupRow({ rule, status, context, nowMs }) {
  const [look, incident, { latest }] = [lookOf(status, rule), openIncidentOf(status), status];
  const atMs = latest && endOfTickMs(latest.tick);
  const value =
    latest && html`${number(latest.value, rule.limit)}<${Caveats} status=${status} />${nowMs - atMs > RECENT_MS && html` <small>at ${moment(atMs)}</small>`}`;
  return html`
    <${Row} href=${ruleLink(rule.name, status.group)} badge=${html`<${Badge} look=${look} />`}
      name=${html`<${GroupName} group=${status.group} by=${rule.by} />`} context=${context} value=${value}>
      ${incident && openSince(incident, nowMs)}
      ${look === "PENDING" && html`<${Wait} sinceMs=${pendingSinceMs(status)} rule=${rule} nowMs=${nowMs} />`}
    <//>
  `;
}
