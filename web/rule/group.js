// One group of a rule, whether or not it has ever been across.

import { html } from "../vendor/preact-htm.js";
import { useAnswer, usePoll } from "../api.js";
import { InputNotices, lacksInput, useCoverage } from "../coverage.js";
import { SilentCulprits, useSilentCulprits } from "../incidents/culprits.js";
import { Incidents, useChosenIncident, useLastIncident } from "../incidents/history.js";
import { Absent, Badge, Fact, GroupName, Notice } from "../parts.js";
import { groupQuery, ruleLink } from "../routes.js";
import { lookOf, rulePath, withOwnLimit } from "../rules.js";
import { CutCard } from "./cut.js";
import { Definition, Fires } from "./definition.js";
import { ExplainCard } from "./explain.js";
import { History } from "./history.js";
import { Evidence, Notices, Since } from "./status.js";
import { GroupTrend, ValueFact, ValueNotices, useGroupValue } from "./value.js";

export function GroupView({ rule: shared, group, epoch, nowMs, leaseMs }) {
  const [path, query] = [`${rulePath(shared.name)}/group`, groupQuery(group)];
  const value = useGroupValue(`${path}/value?${query}`);
  const rule = { ...withOwnLimit(shared, value.data), labels: filled(shared.labels, value.data?.row) };
  const { data, problem } = usePoll(`${path}?${query}`, 1000);
  const status = rule.current && !problem ? data : null;
  const history = useAnswer(`${path}/history?${query}`, status?.epoch);
  const silence = usePoll(`${path}/silence?${query}`, 5000).data;
  // A key that has only just had its first records fires before the sites are asked about it again.
  const isOutdated = value.data?.latest?.seen === false && status?.status === "FIRING" && status.cut_tick > value.data.latest.tick;
  if (isOutdated) value.data = { ...value.data, latest: null };
  const latest = value.data?.latest;
  const look = status ? lookOf(status, rule) : "UNKNOWN";
  const coverage = useCoverage([]);
  const covered = coverage?.of(rule);
  const [lastIncident, chosen] = [useLastIncident(rule, status), useChosenIncident(rule, status, epoch)];
  const silent = useSilentCulprits(rule, lastIncident, nowMs);
  const badge =
    look === "SAFE" ? html`<${SafeBadge} rule=${rule} latest=${latest} covered=${covered} silent=${silent} />` : html`<${Badge} look=${look} />`;
  const heading = html`
    <div class="heading">
      <div>
        <a class="up" href=${ruleLink(rule.name)}>${rule.name}</a>
        <h1><span role="status">${badge}</span><span><${GroupName} group=${status?.group ?? group} by=${rule.by} /></span></h1>
        <${Definition} rule=${rule} />
      </div>
      ${silence?.url && html`<a href=${silence.url} target="_blank" rel="noreferrer">Silence</a>`}
    </div>
  `;
  if (!status) {
    return html`${heading}<div class="card"><${Absent} problem=${rule.current ? problem : "the rule has no status"} /></div>`;
  }

  // A group that has never changed borrows its rule's epoch, whose cut and time may be about other groups.
  const changes = history.data ?? [];
  const own = changes.find((change) => change.epoch <= status.epoch);
  return html`
    ${heading}
    <${Notices} status=${status} look=${look} rule=${rule} nowMs=${nowMs} />
    ${rule.hasNoLimit && html`<${NoLimit} table=${rule.table.name} />`}
    <${SilentCulprits} names=${silent} />
    ${covered && lacksInput(covered) && html`<${InputNotices} coverage=${coverage} />`}
    ${silence?.silenced && html`<${Notice} look="NOTE" title="Silenced in Alertmanager, so on-call is not notified of it" />`}
    ${latest && html`<${ValueNotices} latest=${latest} status=${status} rule=${rule} />`}
    <dl class="card facts">
      <${ValueFact} answer=${value} rule=${rule} />
      <${Fires} rule=${rule} />
      ${rule.table && value.data && html`<${Row} table=${rule.table.name} cells=${value.data.row} />`}
      <${Since} status=${status} rule=${rule} changes=${changes} lastIncident=${lastIncident} nowMs=${nowMs} />
      <${Evidence} status=${status} rule=${rule} nowMs=${nowMs} leaseMs=${leaseMs} />
    </dl>
    <${GroupTrend} rule=${rule} answer=${value} incident=${chosen} changes=${changes} nowMs=${nowMs} />
    <${ExplainCard} key=${path + query} rule=${rule} group=${status.group} />
    <div class="columns">
      ${(own || epoch) && html`<${CutCard} rule=${rule} status=${own ?? status} epoch=${epoch} />`}
      <div class="stack">
        <${Incidents} rule=${rule} group=${status.group} chosen=${epoch} nowMs=${nowMs} />
        ${own && html`<${History} rule=${rule} answer=${history} chosen=${epoch ?? own.epoch} />`}
      </div>
    </div>
  `;
}

/** A rule's labels with a row's cells in them, once those are known. */
function filled(labels, row) {
  const fill = (text) => text.replace(/{{\s*\$row\.(\w+)\s*}}/g, (all, column) => (row ? (row[column] ?? "") : all));
  return Object.fromEntries(Object.entries(labels).map(([name, text]) => [name, fill(text)]));
}

const NoLimit = ({ table }) => html`
  <${Notice} look="UNCERTAIN" title="This key can never fire">
    <p>The table ${table} gives it no limit, and the rule has no default.</p>
  <//>
`;

function Row({ table, cells }) {
  const text = Object.entries(cells).map(([column, cell]) => `${column}: ${cell}`).join(" · ");
  return html`<${Fact} name="Its row" note=${text}>${text ? `in ${table}` : `none in ${table}`}<//>`;
}

/** A name that was mistyped is SAFE too, and so is a group whose failures no longer arrive. Neither may look healthy. */
function SafeBadge({ rule, latest, covered, silent }) {
  if (latest?.seen === false) return html`<${Badge} look="NOTE">NOT SEEN<//>`;
  if (rule.hasNoLimit) return html`<${Badge} look="UNCERTAIN">NO LIMIT<//>`;
  if (silent?.length > 0 || (covered && lacksInput(covered))) return html`<${Badge} look="UNCERTAIN">INPUT MISSING<//>`;
  return latest && covered && silent ? html`<${Badge} look="SAFE" />` : html`<${Badge} look="NOTE">NOT FIRING<//>`;
}
