// One group of a rule, whether or not it has ever been across.

import { html } from "../vendor/preact-htm.js";
import { useAnswer, usePoll } from "../api.js";
import { endOfTickMs, moment, number } from "../format.js";
import { Absent, Badge, Fact, GroupName } from "../parts.js";
import { groupQuery, ruleLink } from "../routes.js";
import { lookOf, rulePath, valueAt } from "../rules.js";
import { CutCard } from "./cut.js";
import { Definition, Fires } from "./definition.js";
import { History } from "./history.js";
import { Evidence, Notices, Since } from "./status.js";

export function GroupView({ rule, group, epoch, nowMs, leaseMs }) {
  const [path, query] = [`${rulePath(rule.name)}/group`, groupQuery(group)];
  const { data, problem } = usePoll(`${path}?${query}`, 1000);
  const status = rule.current && !problem ? data : null;
  const history = useAnswer(`${path}/history?${query}`, status?.epoch);
  const look = status ? lookOf(status, rule) : "UNKNOWN";
  const heading = html`
    <div class="heading">
      <div>
        <a class="up" href=${ruleLink(rule.name)}>${rule.name}</a>
        <h1><span role="status"><${Badge} look=${look} /></span><span><${GroupName} group=${group} by=${rule.by} /></span></h1>
        <${Definition} rule=${rule} />
      </div>
    </div>
  `;
  if (!status) {
    return html`${heading}<div class="card"><${Absent} problem=${rule.current ? problem : "the rule has no status"} /></div>`;
  }

  const value = valueAt(status);
  const valueNote =
    value === null
      ? "known only at a change"
      : `${status.partial ? "partial" : "exact"}, at ${moment(endOfTickMs(status.cut_tick))}`;
  // A group that has never changed borrows its rule's epoch, whose cut and time may be about other groups.
  const changes = history.data ?? [];
  const own = changes.find((change) => change.epoch <= status.epoch);
  const isCurrent = own?.status === status.status;
  return html`
    ${heading}
    <${Notices} status=${status} look=${look} rule=${rule} nowMs=${nowMs} />
    <dl class="card facts">
      <${Fact} name="Value" note=${valueNote}>${value === null ? "—" : number(value, rule.limit)}<//>
      <${Fires} rule=${rule} />
      <${Since} status=${isCurrent && own} changes=${changes} nowMs=${nowMs} />
      <${Evidence} status=${status} rule=${rule} nowMs=${nowMs} leaseMs=${leaseMs} />
    </dl>
    <div class="columns">
      ${own && html`<${CutCard} rule=${rule} status=${own} epoch=${epoch} />`}
      <${History} rule=${rule} answer=${history} chosen=${epoch ?? own?.epoch} />
    </div>
  `;
}
