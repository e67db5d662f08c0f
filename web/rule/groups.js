// The groups of a rule that need attention, and a way to any other by name.

import { html, useState } from "../vendor/preact-htm.js";
import { call, usePoll } from "../api.js";
import { meantGroup } from "../finder.js";
import { plain } from "../format.js";
import { GroupRow } from "../incidents/row.js";
import { useSteady } from "../incidents/steady.js";
import { Absent, Card, GroupName, Search } from "../parts.js";
import { groupQuery, ruleLink, useKept, withPrefix } from "../routes.js";
import { rulePath } from "../rules.js";

const FIRST_ROWS = 25;
/** Each press of the button shows this many times more. */
const MORE = 4;
const ROWS_MAX = 1600;

/** The coordinator knows the calm groups of site labels, so "all" lists those too. */
const SHOWS = { all: "All", firing: "Firing", pending: "Pending" };

const isSame = (one, other) => Object.keys(one).every((name) => one[name] === other[name]);

export function Groups({ rule, nowMs }) {
  const [{ show, typed }, keep] = useKept(`groups of ${rule.name}`, { show: "all", typed: {} });
  const [sortings, setSortings] = useState(0);
  const [limit, setLimit] = useState(FIRST_ROWS);
  const textOf = (name) => (Object.hasOwn(typed, name) ? typed[name] : "");
  const texts = Object.fromEntries(rule.by.map((name) => [name, textOf(name).trim()]));
  const named = Object.values(texts).every(Boolean) && texts;
  const path = `${rulePath(rule.name)}/groups/worst?${groupQuery({ show, ...withPrefix("search", texts) })}`;
  const open = async () => {
    const listed = await call(`${path}&limit=2`).then(
      ({ groups }) => groups.map((status) => status.group),
      () => [],
    );
    const only = listed.length === 1 && listed[0];
    const found = only && named && !isSame(only, named) ? await meantGroup(rule, named, only) : only || named;
    if (found) location.hash = ruleLink(rule.name, found);
  };
  const choice = ([value, words]) =>
    html`<button aria-pressed=${`${value === show}`} onClick=${() => keep({ show: value, typed })}>${words}</button>`;
  const search = (name) => html`
    <${Search} label="Find by ${name}" text=${textOf(name)} onEnter=${open}
      onText=${(text) => keep({ show, typed: { ...typed, [name]: text } })} />
  `;
  const tools = html`
    ${rule.by.map(search)}
    <div class="choice" role="group" aria-label="Which groups">${Object.entries(SHOWS).map(choice)}</div>
  `;
  return html`
    <${Card} title="By ${rule.by.join(" and ")}" tools=${tools}>
      ${
        rule.current
          ? html`<${List} key="${path} ${sortings}" onSort=${() => setSortings(sortings + 1)} rule=${rule} path=${path} named=${named} limit=${limit} setLimit=${setLimit} nowMs=${nowMs} />`
          : html`<${Absent} problem="the rule has no status" />`
      }
    <//>
  `;
}

/** Only the rows that are shown are asked for, so the answer is as small in a storm as on any other day. */
function List({ rule, path, named, limit, setLimit, onSort, nowMs }) {
  const { data, problem } = usePoll(`${path}&limit=${limit}`, 2000);
  const groups = useSteady(data?.groups, limit);
  if (!data || problem) return html`<${Absent} problem=${problem} />`;
  const { total } = data;
  const isSorted = groups.every((status, nth) => status === data.groups[nth]);
  const row = (status) =>
    html`<${GroupRow} key=${groupQuery(status.group)} rule=${rule} status=${status} nowMs=${nowMs} />`;
  return html`
    <ol class="rows groups">${groups.map(row)}</ol>
    ${total === 0 && !named && html`<p class="empty">None of them needs attention. Type a whole name${rule.by.length > 1 && " in each box"} to look up any other.</p>`}
    ${
      (total > groups.length || !isSorted) &&
      html`
      <p class="more">
        <span class="note">${total > groups.length && `The worst ${plain(groups.length)} of ${plain(total)}. Search to narrow them.`}</span>
        ${total > groups.length && limit < ROWS_MAX && html`<button onClick=${() => setLimit(limit * MORE)}>Show more</button>`}
        ${!isSorted && html`<button onClick=${onSort}>Worst first</button>`}
      </p>
    `
    }
    ${named && !groups.some(({ group }) => isSame(group, named)) && html`<${LookUp} rule=${rule} group=${named} />`}
  `;
}

/** It has no badge, since the status of any text at all is SAFE. Only the sites know whether there is such a group. */
const LookUp = ({ rule, group }) => html`
  <p class="looked-up"><a href=${ruleLink(rule.name, group)}>Look up <b><${GroupName} group=${group} by=${rule.by} /></b> at the sites</a></p>
`;
