// One rule: how it stands, how it got there, and why.

import { html } from "../vendor/preact-htm.js";
import { useAnswer } from "../api.js";
import { InputNotices, keysWatched, lacksInput, sitesWatched, useCoverage } from "../coverage.js";
import { clock, plain } from "../format.js";
import { SilentCulprits, useSilentCulprits } from "../incidents/culprits.js";
import { Incidents, useChosenIncident, useLastIncident } from "../incidents/history.js";
import { Badge, Fact, Value } from "../parts.js";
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

export function RuleView(known) {
  const { rule, nowMs } = known;
  const coverage = useCoverage([rule]);
  const covered = rule.current && coverage?.of(rule);
  return html`
    <div class="heading">
      <div>
        <h1><span role="status"><${Badge} look=${rule.look} /></span>${rule.name}</h1>
        <${Definition} rule=${rule} />
        ${covered && html`<p class="watches">It watches ${[keysWatched(covered), sitesWatched(covered)].filter(Boolean).join(" at ")}.</p>`}
      </div>
    </div>
    ${rule.current && html`<${Notices} status=${rule.current} look=${rule.look} rule=${rule} nowMs=${nowMs} />`}
    ${covered && lacksInput(covered) && html`<${InputNotices} coverage=${coverage} />`}
    <${rule.isGrouped ? Grouped : Single} ...${known} />
  `;
}

function Single({ rule, epoch, nowMs, leaseMs }) {
  const { current, reading } = rule;
  const history = useAnswer(`${rulePath(rule.name)}/history?limit=${CHANGES_MAX}`, current?.epoch);
  const changes = (current && history.data) || [];
  const chosen = useChosenIncident(rule, current, epoch);
  const silent = useSilentCulprits(rule, useLastIncident(rule, current), nowMs);
  return html`
    <${SilentCulprits} names=${silent} />
    <dl class="card facts">
      <${Fact} name="Value" note=${reading && `${reading.kind}${reading.atMs ? `, at ${clock(reading.atMs)}` : ""}`}>
        <${Value} rule=${rule} />
      <//>
      <${Fires} rule=${rule} />
      <${Since} status=${current} rule=${rule} was=${rule.was} changes=${changes} nowMs=${nowMs} />
      <${Evidence} status=${current} rule=${rule} nowMs=${nowMs} leaseMs=${leaseMs} />
    </dl>
    <${Trend} rule=${rule} incident=${chosen} changes=${changes} nowMs=${nowMs} />
    <${ExplainCard} key=${rule.name} rule=${rule} />
    ${
      current &&
      html`
      <div class="columns">
        <${CutCard} rule=${rule} status=${current} epoch=${epoch} />
        <div class="stack">
          <${Incidents} rule=${rule} chosen=${epoch} nowMs=${nowMs} />
          <${History} rule=${rule} answer=${history} chosen=${epoch ?? current.epoch} />
        </div>
      </div>
    `
    }
  `;
}

/** It has no value of its own, and so no chart and nothing to blame. Its groups have pages for that. */
function Grouped({ rule, nowMs, leaseMs }) {
  const { current, groups } = rule;
  const notes = [
    groups?.partial > 0 && `${plain(groups.partial)} on incomplete data`,
    groups?.unresolved > 0 && `${plain(groups.unresolved)} more still open`,
  ];
  return html`
    <dl class="card facts">
      <${Fact} name="Groups firing" note=${notes.filter(Boolean).join("; ")}>
        ${groups ? plain(groups.firing + groups.partial) : "—"}
      <//>
      <${Fact} name="Groups pending">${groups ? plain(groups.pending) : "—"}<//>
      <${Fires} rule=${rule} />
      <${Evidence} status=${current} rule=${rule} nowMs=${nowMs} leaseMs=${leaseMs} />
    </dl>
    <div class="columns wide-first">
      <${Groups} rule=${rule} nowMs=${nowMs} />
      ${current && html`<${Incidents} rule=${rule} nowMs=${nowMs} />`}
    </div>
    <${ExplainCard} key=${rule.name} rule=${rule} />
  `;
}
