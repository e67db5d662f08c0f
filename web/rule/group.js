// One group of a rule, whether or not it has ever been across.

import { html } from "../vendor/preact-htm.js";
import { useAnswer, usePoll } from "../api.js";
import { Absent, Badge, GroupName, Notice } from "../parts.js";
import { groupQuery, ruleLink } from "../routes.js";
import { lookOf, rulePath } from "../rules.js";
import { CutCard } from "./cut.js";
import { Definition, Fires } from "./definition.js";
import { History } from "./history.js";
import { Evidence, Notices, Since } from "./status.js";
import { GroupTrend, ValueFact, ValueNotices, useGroupValue } from "./value.js";

export function GroupView({ rule, group, epoch, nowMs, leaseMs }) {
  const [path, query] = [`${rulePath(rule.name)}/group`, groupQuery(group)];
  const { data, problem } = usePoll(`${path}?${query}`, 1000);
  const status = rule.current && !problem ? data : null;
  const history = useAnswer(`${path}/history?${query}`, status?.epoch);
  const value = useGroupValue(`${path}/value?${query}`);
  const silence = usePoll(`${path}/silence?${query}`, 5000).data;
  const latest = value.data?.latest;
  const look = status ? lookOf(status, rule) : "UNKNOWN";
  // A name that was mistyped is SAFE too, and must not look like a healthy customer.
  const badge =
    look === "SAFE" && latest?.seen === false
      ? html`<${Badge} look="NOTE">NOT SEEN<//>`
      : html`<${Badge} look=${look} />`;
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
  const isCurrent = own?.status === status.status;
  return html`
    ${heading}
    <${Notices} status=${status} look=${look} rule=${rule} nowMs=${nowMs} />
    ${silence?.silenced && html`<${Notice} look="NOTE" title="Silenced in Alertmanager, so on-call is not notified of it" />`}
    ${latest && html`<${ValueNotices} latest=${latest} status=${status} rule=${rule} />`}
    <dl class="card facts">
      <${ValueFact} answer=${value} rule=${rule} />
      <${Fires} rule=${rule} />
      <${Since} status=${isCurrent && own} rule=${rule} changes=${changes} nowMs=${nowMs} />
      <${Evidence} status=${status} rule=${rule} nowMs=${nowMs} leaseMs=${leaseMs} />
    </dl>
    <${GroupTrend} rule=${rule} answer=${value} changes=${changes} nowMs=${nowMs} />
    <div class="columns">
      ${own && html`<${CutCard} rule=${rule} status=${own} epoch=${epoch} />`}
      <${History} rule=${rule} answer=${history} chosen=${epoch ?? own?.epoch} />
    </div>
  `;
}
