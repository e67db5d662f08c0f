// One group of a rule, whether or not it has ever been across.

import { html } from "../vendor/preact-htm.js";
import { useAnswer, usePoll } from "../api.js";
import { InputNotices, lacksInput, useCoverage } from "../coverage.js";
import { SilenceLink, SilenceNotice, useSilence } from "../delivery.js";
import { SilentCulprits, useSilentCulprits } from "../incidents/culprits.js";
import { Incidents, useChosenIncident, useLastIncident } from "../incidents/history.js";
import { useLostSites } from "../incidents/lost.js";
import { Absent, Badge, Fact, GroupName, Notice } from "../parts.js";
import { groupQuery, ruleLink } from "../routes.js";
import { lookOf, rulePath, valueAt, withOwnLimit } from "../rules.js";
import { CutCard } from "./cut.js";
import { Definition, Fires } from "./definition.js";
import { ExplainCard } from "./explain.js";
import { History } from "./history.js";
import { Evidence, Notices, Since } from "./status.js";
import { GroupTrend, ValueFact, ValueNotices, hasTooFew, useGroupValue } from "./value.js";

export function GroupView({ rule: shared, group, epoch, nowMs, leaseMs }) {
  const [path, query] = [`${rulePath(shared.name)}/group`, groupQuery(group)];
  const value = useGroupValue(`${path}/value?${query}`);
  const rule = { ...withOwnLimit(shared, value.data), labels: filled(shared.labels, value.data?.row) };
  const { data, problem } = usePoll(`${path}?${query}`, 1000);
  const status = rule.current && !problem ? data : null;
  const history = useAnswer(`${path}/history?${query}`, status?.epoch);
  const silence = useSilence(rule, group);
  const changes = history.data ?? [];
  const lost = useLostSites(rule, status, changes);
  // A key that has only just had its first records fires before the sites are asked about it again.
  const isOutdated = value.data?.latest?.seen === false && status?.status === "FIRING" && status.cut_tick > value.data.latest.tick;
  if (isOutdated) value.data = { ...value.data, latest: null };
  // Nor are they asked as it recovers, so for some seconds only that change has its value.
  const [newest] = changes;
  if (newest?.incident?.state === "ended" && newest.cut_tick > value.data?.latest?.tick && valueAt(newest) !== null) {
    const known = { tick: newest.cut_tick, value: valueAt(newest), records: null, partial: Boolean(newest.partial) };
    value.data = { ...value.data, latest: { ...value.data.latest, ...known } };
  }
  const latest = value.data?.latest;
  const look = status ? lookOf(status, rule) : "UNKNOWN";
  const coverage = useCoverage([]);
  const covered = coverage?.of(rule);
  const [lastIncident, chosen] = [useLastIncident(rule, status), useChosenIncident(rule, status, epoch)];
  const silent = useSilentCulprits(rule, lastIncident, nowMs);
  // A key with no limit has no status while nothing else is in doubt.
  const isUnwatched = rule.hasNoLimit && rule.current && !status;
  const badge = isUnwatched
    ? html`<${Badge} look="UNCERTAIN">NO LIMIT<//>`
    : look === "SAFE" ? html`<${SafeBadge} rule=${rule} latest=${latest} covered=${covered} silent=${silent} />` : html`<${Badge} look=${look} />`;
  const heading = html`
    <div class="heading">
      <div>
        <a class="up" href=${ruleLink(rule.name)}>${rule.name}</a>
        <h1><span role="status">${badge}</span><span><${GroupName} group=${status?.group ?? group} by=${rule.by} /></span></h1>
        <${Definition} rule=${rule} />
      </div>
      <div class="actions"><${SilenceLink} silence=${silence} /></div>
    </div>
  `;
  // A group that has never changed borrows its rule's epoch, whose cut and time may be about other groups.
  const own = changes.find((change) => change.epoch <= status?.epoch);
  const details = () => html`
    <${Notices} status=${status} look=${look} rule=${rule} lost=${lost} nowMs=${nowMs} />
    ${rule.hasNoLimit && html`<${NoLimit} table=${rule.table.name} />`}
    <${SilentCulprits} names=${silent} />
    ${covered && lacksInput(covered) && html`<${InputNotices} coverage=${coverage} />`}
    <${SilenceNotice} silence=${silence} />
    ${latest && html`<${ValueNotices} latest=${latest} status=${status} rule=${rule} />`}
    <dl class="card facts">
      <${ValueFact} answer=${value} rule=${rule} />
      <${Fires} rule=${rule} />
      ${rule.table && value.data && html`<${Row} table=${rule.table.name} cells=${value.data.row} />`}
      <${Since} status=${status} rule=${rule} changes=${changes} lastIncident=${lastIncident} nowMs=${nowMs} />
      <${Evidence} status=${status} nowMs=${nowMs} leaseMs=${leaseMs} />
    </dl>
    <${GroupTrend} rule=${rule} answer=${value} incident=${chosen} changes=${changes} nowMs=${nowMs} />
    <div class="columns">
      ${(own || epoch) && html`<${CutCard} rule=${rule} status=${own ?? status} epoch=${epoch} failure=${lost.cause} />`}
      <div class="stack">
        <${Incidents} rule=${rule} group=${status.group} chosen=${epoch} nowMs=${nowMs} />
        ${own && html`<${History} rule=${rule} answer=${history} chosen=${epoch ?? own.epoch} />`}
      </div>
    </div>
  `;
  const unwatched = () => html`
    <${NoLimit} table=${rule.table.name} />
    <dl class="card facts">
      <${ValueFact} answer=${value} rule=${rule} />
      <${Row} table=${rule.table.name} cells=${value.data.row} />
    </dl>
    <${GroupTrend} rule=${rule} answer=${value} incident=${chosen} changes=${changes} nowMs=${nowMs} />
    <${Incidents} rule=${rule} group=${group} chosen=${epoch} nowMs=${nowMs} />
  `;
  const absent = () => html`<div class="card"><${Absent} problem=${rule.current ? problem : "the rule has no status"} /></div>`;
  // What the sites have explained says when it is from, so it outlasts a late answer or a failover.
  return html`
    ${heading}
    ${status ? details() : isUnwatched ? unwatched() : absent()}
    ${data && html`<${ExplainCard} key=${path + query} rule=${rule} group=${data.group} />`}
  `;
}

/** A rule's labels with a row's cells in them, once those are known. */
function filled(labels, row) {
  const fill = (text) => text.replace(/{{\s*\$row\.(\w+)\s*}}/g, (all, column) => (row ? (row[column] ?? "") : all));
  return Object.fromEntries(Object.entries(labels).map(([name, text]) => [name, fill(text)]));
}

const NoLimit = ({ table }) => html`
  <${Notice} look="UNCERTAIN" title="This can never fire">
    <p>The table ${table} gives it no limit, and the rule has no default.</p>
  <//>
`;

function Row({ table, cells }) {
  const text = Object.entries(cells).map(([column, cell]) => `${column}: ${cell}`).join(" · ");
  return html`<${Fact} name="In the table ${table}" note=${text}>${text ? "listed" : "not listed"}<//>`;
}

/** A name that was mistyped is SAFE too, and so is a group that has too few records, or whose failures no longer arrive. None may look healthy. */
function SafeBadge({ rule, latest, covered, silent }) {
  if (latest?.seen === false) return html`<${Badge} look="NOTE">NOT SEEN<//>`;
  if (hasTooFew(latest, rule)) return html`<${Badge} look="UNCERTAIN">TOO FEW RECORDS<//>`;
  if (latest?.value === null) return html`<${Badge} look="NOTE">NO VALUE<//>`;
  if (silent?.length > 0 || (covered && lacksInput(covered))) return html`<${Badge} look="UNCERTAIN">INPUT MISSING<//>`;
  return latest && covered && silent ? html`<${Badge} look="SAFE" />` : html`<${Badge} look="NOTE">NOT FIRING<//>`;
}
