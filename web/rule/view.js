// One rule: how it stands, how it got there, and why.

import { html } from "../vendor/preact-htm.js";
import { call, useAnswer, usePoll } from "../api.js";
import { InputNotices, keysWatched, lacksInput, sitesWatched, useCoverage } from "../coverage.js";
import { SilenceLink, SilenceNotice, useSilence } from "../delivery.js";
import { clock, duration, plain } from "../format.js";
import { SilentCulprits, useSilentCulprits } from "../incidents/culprits.js";
import { Incidents, useChosenIncident, useLastIncident } from "../incidents/history.js";
import { useAwaitedSites, useLostSites } from "../incidents/lost.js";
import { Badge, Fact, Notice, Value } from "../parts.js";
import { rulePath } from "../rules.js";
import { CutCard } from "./cut.js";
import { Definition, Fires } from "./definition.js";
import { ExplainCard } from "./explain.js";
import { Groups } from "./groups.js";
import { History } from "./history.js";
import { Evidence, Notices, Since } from "./status.js";
import { Trend } from "./trend.js";

/** The most that one call gives. The chart needs them for a day. */
const CHANGES_MAX = 1000;
/** The sites may have to read their logs to count a rule's records. */
const RECOUNT_MS = 60_000;

export function RuleView(known) {
  const { rule } = known;
  const coverage = useCoverage([rule]);
  const covered = rule.current && coverage?.of(rule);
  const silence = useSilence(rule);
  // A total of 0 may be over many records or over none, and only the sites know which.
  const mayBeEmpty = !rule.isGrouped && rule.where && rule.look === "SAFE" && rule.reading?.value === 0;
  const path = mayBeEmpty ? `${rulePath(rule.name)}/group/value` : null;
  const isEmpty = usePoll(path, RECOUNT_MS, (held) => (document.hidden ? Promise.resolve(held) : call(path, "POST"))).data?.latest?.records === 0;
  return html`
    <div class="heading">
      <div>
        <h1><span role="status">${isEmpty ? html`<${Badge} look="NOTE">NO RECORDS<//>` : html`<${Badge} look=${rule.look} />`}</span>${rule.name}</h1>
        <${Definition} rule=${rule} />
        ${covered && html`<p class="watches">It watches ${[keysWatched(covered, rule), sitesWatched(covered)].filter(Boolean).join(" at ")}.</p>`}
      </div>
      <div class="actions"><${SilenceLink} silence=${silence}>${rule.isGrouped ? "Silence the whole rule" : "Silence"}<//></div>
    </div>
    <${SilenceNotice} silence=${silence} />
    ${isEmpty && html`<${NoRecords} rule=${rule} />`}
    ${covered && lacksInput(covered) && html`<${InputNotices} coverage=${coverage} />`}
    <${rule.isGrouped ? Grouped : Single} ...${known} />
  `;
}

const NoRecords = ({ rule }) => html`
  <${Notice} look="NOTE" title="No record in the last ${duration(rule.window_ms)} passes this rule's filter">
    <p>It counts only records where <code>${rule.where}</code>. If there should be some, compare that with a line of a site's log.</p>
  <//>
`;

function Single({ rule, epoch, nowMs, leaseMs }) {
  const { current, reading } = rule;
  const history = useAnswer(`${rulePath(rule.name)}/history?limit=${CHANGES_MAX}`, current?.epoch);
  const changes = (current && history.data) || [];
  const chosen = useChosenIncident(rule, current, epoch);
  const silent = useSilentCulprits(rule, useLastIncident(rule, current), nowMs);
  const lost = useLostSites(rule, current, changes);
  return html`
    ${current && html`<${Notices} status=${current} look=${rule.look} rule=${rule} lost=${lost} nowMs=${nowMs} />`}
    <${SilentCulprits} names=${silent} />
    <dl class="card facts">
      <${Fact} name="Value" note=${reading && `${reading.kind}${reading.atMs ? `, at ${clock(reading.atMs)}` : ""}`}>
        <${Value} rule=${rule} />
      <//>
      <${Fires} rule=${rule} />
      <${Since} status=${current} rule=${rule} was=${rule.was} changes=${changes} nowMs=${nowMs} />
      <${Evidence} status=${current} nowMs=${nowMs} leaseMs=${leaseMs} />
    </dl>
    <${Trend} rule=${rule} incident=${chosen} changes=${changes} nowMs=${nowMs} />
    ${
      current &&
      html`
      <div class="columns">
        <${CutCard} rule=${rule} status=${current} epoch=${epoch} failure=${lost.cause} />
        <div class="stack">
          <${Incidents} rule=${rule} chosen=${epoch} nowMs=${nowMs} />
          <${History} rule=${rule} answer=${history} chosen=${epoch ?? current.epoch} />
        </div>
      </div>
    `
    }
    <${ExplainCard} key=${rule.name} rule=${rule} />
  `;
}

/** It has no value of its own, and so no chart and nothing to blame. Its groups have pages for that. */
function Grouped({ rule, nowMs, leaseMs }) {
  const { current, groups } = rule;
  const notes = [
    groups?.partial > 0 && `${plain(groups.partial)} on incomplete data`,
    groups?.unresolved > 0 && `${plain(groups.unresolved)} more unresolved`,
  ];
  const lost = useAwaitedSites([rule], rule);
  return html`
    ${current && html`<${Notices} status=${current} look=${rule.look} rule=${rule} lost=${lost} nowMs=${nowMs} />`}
    <dl class="card facts">
      <${Fact} name="Groups firing" note=${notes.filter(Boolean).join("; ")}>
        ${groups ? plain(groups.firing + groups.partial) : "—"}
      <//>
      <${Fact} name="Groups pending">${groups ? plain(groups.pending) : "—"}<//>
      <${Fires} rule=${rule} />
      <${Evidence} status=${current} nowMs=${nowMs} leaseMs=${leaseMs} />
    </dl>
    <div class="columns wide-first">
      <${Groups} rule=${rule} nowMs=${nowMs} />
      ${current && html`<${Incidents} rule=${rule} nowMs=${nowMs} />`}
    </div>
    <${ExplainCard} key=${rule.name} rule=${rule} />
  `;
}
