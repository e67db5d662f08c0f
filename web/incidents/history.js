// Incidents, open and ended, newest first and a page at a time.

import { html } from "../vendor/preact-htm.js";
import { useAnswer, usePoll } from "../api.js";
import { duration, moment, number, plain } from "../format.js";
import { Absent, Badge, Card, GroupName, Search } from "../parts.js";
import { ruleLink, useKept, withPrefix } from "../routes.js";
import { Row, openSince } from "./row.js";

const PAGE = 20;

function listPath(rule, group, options) {
  const query = { rule: rule?.name, ...withPrefix("group", group), ...options };
  return `incidents?${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`;
}

/** The newest incident of a status's rule or group: null if it has none, and undefined until that is known. */
export function useLastIncident(rule, status) {
  const { data } = useAnswer(status ? listPath(rule, status.group, { limit: 1 }) : null, status?.epoch);
  // An incident that the status no longer has cannot be open, so such an answer is about to be replaced.
  const listed = data && (data.incidents[0] ?? null);
  return status?.incident ?? (listed?.state === "open" ? undefined : listed);
}

/** The incident that the change with this epoch opened, if it opened one. */
export function useChosenIncident(rule, status, epoch) {
  const { data } = useAnswer(epoch && listPath(rule, null, { cursor: epoch + 1, limit: 1 }), status?.epoch);
  return data?.incidents.find((incident) => incident.id === epoch);
}

export const IncidentsView = ({ rules, nowMs }) => html`
  <div class="heading"><div><h1>Incidents</h1><p>Each was one page. Choose one for its chart and its cause.</p></div></div>
  <${Incidents} rules=${rules} nowMs=${nowMs} />
`;

/** Those of all `rules`, of one `rule`, or of one `group` of it. */
export function Incidents({ rule, rules = [rule], group, chosen, nowMs }) {
  // `cursors` has those of the pages that led to this one, and last its own.
  const [{ search, cursors }, keep] = useKept(listPath(rule, group), { search: "", cursors: [] });
  const { data, problem } = usePoll(listPath(rule, group, { search: search.trim(), cursor: cursors.at(-1), limit: PAGE }), 3000);
  const tools =
    (!rule || (rule.isGrouped && !group)) &&
    html`<${Search} label="Search incidents" text=${search} onText=${(search) => keep({ search, cursors: [] })} />`;
  const row = (incident) => html`
    <${IncidentRow} key=${incident.id} incident=${incident} rule=${rules.find((it) => it.name === incident.rule)}
      namesRule=${!rule} isChosen=${incident.id === chosen} nowMs=${nowMs} />
  `;
  const list = () => html`
    <ol class="rows incidents">${data.incidents.map(row)}</ol>
    ${data.total === 0 && html`<p class="empty">No ${search && "such "}incident is on record.</p>`}
    ${data.total > 0 && html`<${Pages} page=${data} cursors=${cursors} onTurn=${(cursors) => keep({ search, cursors })} />`}
  `;
  return html`<${Card} title="History" tools=${tools}>${data && !problem ? list() : html`<${Absent} problem=${problem} />`}<//>`;
}

/** An incident outlives its rule, and a `by` that has since been changed. It then has no page to lead to. */
function IncidentRow({ incident, rule, namesRule, isChosen, nowMs }) {
  const { id, group, value, started_at_unix_ms: startMs, ended_at_unix_ms: endMs } = incident;
  const names = Object.keys(group);
  const hasPage = rule?.by.length === names.length && rule.by.every((name) => name in group);
  const name = names.length > 0 ? html`<${GroupName} group=${group} by=${hasPage ? rule.by : names} />` : incident.rule;
  const context = [namesRule && names.length > 0 && incident.rule, isChosen && "on the chart"];
  return html`
    <${Row} href=${hasPage ? ruleLink(incident.rule, group, id) : null}
      badge=${endMs === null ? html`<${OpenBadge} phase=${incident.phase} />` : html`<${Badge} look="NOTE">ENDED<//>`}
      name=${name} context=${context.filter(Boolean).join(" · ")} value=${value !== null && number(value, rule?.limit)}>
      ${endMs === null ? openSince(incident, nowMs) : `${moment(startMs)} · for ${duration(endMs - startMs)}`}
    <//>
  `;
}

const OpenBadge = ({ phase }) =>
  phase === "open" ? html`<${Badge} look="FIRING">ONGOING<//>` : html`<${Badge} look="OPEN" />`;

const Pages = ({ page: { incidents, next, total }, cursors, onTurn }) => html`
  <p class="more pages">
    <span class="note">${total > incidents.length && `${plain(incidents.length)} of ${plain(total)}. `}Each value is the one that paged.</span>
    ${cursors.length > 0 && html`<button onClick=${() => onTurn(cursors.slice(0, -1))}>Newer</button>`}
    ${next !== null && html`<button onClick=${() => onTurn([...cursors, next])}>Older</button>`}
  </p>
`;
