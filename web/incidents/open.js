// The incidents whose pages are open, with their present values.

import { html } from "../vendor/preact-htm.js";
import { usePoll } from "../api.js";
import { SilencedMark } from "../delivery.js";
import { count, plain } from "../format.js";
import { Badge, Card, Value } from "../parts.js";
import { groupQuery, ruleLink } from "../routes.js";
import { openIncidentOf, rulePath } from "../rules.js";
import { Caveats, GroupRow, IncidentMarks, Row, openSince } from "./row.js";
import { useSteady } from "./steady.js";

/** The rules that have incidents share this many rows, so that one rule's storm hides no other. */
const ROWS = 8;
/** A group keeps its row while it is among this many of its rule's worst. */
const RANKED = 50;

const openIn = ({ groups, current }) =>
  groups ? groups.firing + groups.partial + groups.unresolved : Number(Boolean(openIncidentOf(current)));

export function OpenIncidents({ rules, nowMs }) {
  const troubled = rules.filter(openIn).toSorted((a, b) => a.shadow - b.shadow);
  const unknown = rules.filter((rule) => rule.last_change).length;
  if (troubled.length + unknown === 0) return null;
  const shown = troubled.slice(0, ROWS);
  const rows = Math.floor((ROWS - shown.length) / shown.filter((rule) => rule.isGrouped).length) + 1;
  const list = (rule) => html`<${rule.isGrouped ? OfGroups : OfRule} key=${rule.name} rule=${rule} rows=${rows} nowMs=${nowMs} />`;
  return html`
    <${Card} title="Open incidents">
      <ol class="rows open">${shown.map(list)}</ol>
      ${troubled.length > ROWS && html`<p class="note">And those of ${count(troubled.length - ROWS, "more rule")}, below.</p>`}
      ${unknown > 0 && html`<p class="note">Those of ${count(unknown, "rule")} are not known now, since a coordinator has only just taken over.</p>`}
    <//>
  `;
}

const OfRule = ({ rule, nowMs }) => html`
  <${Row} href=${ruleLink(rule.name)} badge=${html`<${Badge} look=${rule.look} />`} name=${rule.name}
    marks=${html`<${IncidentMarks} incident=${rule.current.incident} /><${SilencedMark} rule=${rule} />`}
    value=${html`<${Value} rule=${rule} /><${Caveats} limit=${rule.limit} status=${rule.current} />`}>${openSince(rule.current.incident, nowMs)}<//>
`;

function OfGroups({ rule, rows, nowMs }) {
  const { data } = usePoll(`${rulePath(rule.name)}/groups/worst?show=open&limit=${RANKED}`, 2000);
  // One slow answer in a storm does not empty the list, since each value shows its age.
  const groups = useSteady(data?.groups, rows);
  const others = (groups.length > 0 ? data.total : openIn(rule)) - groups.length;
  const row = (status) =>
    html`<${GroupRow} key=${groupQuery(status.group)} rule=${rule} status=${status} context=${rule.name} nowMs=${nowMs}
      marks=${html`<${SilencedMark} rule=${rule} group=${status.group} />`} />`;
  const rest = groups.length > 0 ? `and ${plain(others)} more` : count(others, "group");
  return html`${groups.map(row)}${others > 0 && html`<li class="others"><a href=${ruleLink(rule.name)}>${rest} of ${rule.name}</a></li>`}`;
}
