// Incidents, open and ended, newest first and a page at a time.

import { html, useEffect } from "../vendor/preact-htm.js";
import { useAnswer, usePoll } from "../api.js";
import { duration, moment, number, plain } from "../format.js";
import { Absent, Card, GroupName, Search } from "../parts.js";
import { ruleLink, useKept, withPrefix } from "../routes.js";
import { Filters, NO_FILTER, queryOf } from "./filters.js";
import { Caveats, IncidentMarks, PhaseBadge, Row, hasPageIn, openSince } from "./row.js";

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

/** Those of all `rules`, of one `rule`, or of one `group` of it, or those that are held for one `site`. */
export function Incidents({ title = "History", rule, rules = [rule], group, site, chosen, nowMs }) {
  // `cursors` has those of the pages that led to this one, and last its own.
  const [{ filter, cursors }, keep] = useKept(`kept ${listPath(rule, group)}`, { filter: NO_FILTER, cursors: [] });
  const pathOf = (cursor) => listPath(rule, group, { ...queryOf(filter), waiting_for: site, cursor, limit: PAGE });
  const [newest, older] = [usePoll(pathOf(), 3000), usePoll(cursors.length > 0 ? pathOf(cursors.at(-1)) : null, 3000)];
  // A full page stays as it is while newer incidents come, which in a storm would push it down at every answer.
  const isFull = newest.data?.incidents.length === PAGE;
  useEffect(() => {
    if (isFull && cursors.length === 0) keep({ filter, cursors: [newest.data.incidents[0].id + 1] });
  });
  const { data, problem } = cursors.length > 1 || older.data || older.problem ? older : newest;
  const newer = newest.data?.incidents.filter((incident) => incident.id >= cursors[0]).length;
  const narrow = (change) => keep({ filter: { ...filter, ...change }, cursors: [] });
  const isNarrowed = Object.values(queryOf(filter)).some(Boolean);
  const hasMany = !site && (!rule || (rule.isGrouped && !group));
  const tools = hasMany && html`<${Search} label="Search incidents" text=${filter.search} onText=${(search) => narrow({ search })} />`;
  const row = (incident) => html`
    <${IncidentRow} key=${incident.id} incident=${incident} rule=${rules.find((it) => it.name === incident.rule)}
      namesRule=${!rule} isChosen=${incident.id === chosen} nowMs=${nowMs} />
  `;
  const list = () => html`
    <ol class="rows incidents">${data.incidents.map(row)}</ol>
    ${data.incidents.length === 0 && html`<p class="empty">No ${(isNarrowed || site) && "such "}incident is on record.</p>`}
    ${data.total > 0 && html`<${Pages} page=${data} cursors=${cursors} onTurn=${(cursors) => keep({ filter, cursors })} />`}
  `;
  const news = html`
    <button class="newer" style=${{ visibility: newer > 0 ? "visible" : "hidden" }} onClick=${() => narrow({})}>
      Show ${newer}${newer === PAGE && "+"} newer
    </button>
  `;
  return html`
    <${Card} title=${title} tools=${tools}>
      <div class="tools">${hasMany && html`<${Filters} filter=${filter} onChange=${narrow} nowMs=${nowMs} />`}${cursors.length > 0 && news}</div>
      ${data && !problem ? list() : html`<${Absent} problem=${problem} />`}
    <//>
  `;
}

function IncidentRow({ incident, rule, namesRule, isChosen, nowMs }) {
  const { id, group, value, limit, started_at_unix_ms: startMs, ended_at_unix_ms: endMs } = incident;
  const [names, hasPage] = [Object.keys(group), hasPageIn(rule, group)];
  const name = names.length > 0 ? html`<${GroupName} group=${group} by=${hasPage ? rule.by : names} />` : incident.rule;
  const context = [namesRule && names.length > 0 && incident.rule, isChosen && "on the chart"];
  return html`
    <${Row} href=${hasPage ? ruleLink(incident.rule, group, id) : null} badge=${html`<${PhaseBadge} incident=${incident} />`}
      name=${name} context=${context.filter(Boolean).join(" · ")} marks=${html`<${IncidentMarks} incident=${incident} />`}
      value=${value !== null && html`<small>began with</small> ${number(value, limit)}<${Caveats} limit=${limit} />`}>
      ${endMs === null ? openSince(incident, nowMs) : `${moment(startMs)} · for ${duration(endMs - startMs)}`}
    <//>
  `;
}

const Pages = ({ page: { incidents, next, total }, cursors, onTurn }) => html`
  <p class="more pages">
    <span class="note">${total > incidents.length && `${plain(incidents.length)} of ${plain(total)}`}</span>
    ${cursors.length > 1 && html`<button onClick=${() => onTurn(cursors.slice(0, -1))}>Newer</button>`}
    ${next !== null && html`<button onClick=${() => onTurn([...cursors, next])}>Older</button>`}
  </p>
`;
