// The groups of a rule that need attention, and a way to any other by name.

import { html, useState } from "../vendor/preact-htm.js";
import { usePoll } from "../api.js";
import { duration, number, plain } from "../format.js";
import { Absent, Badge, Card, GroupName, Search } from "../parts.js";
import { groupQuery, ruleLink } from "../routes.js";
import { lookOf, pendingSinceMs, rulePath, valueAt } from "../rules.js";
import { Wait } from "./status.js";

const FIRST_ROWS = 25;
/** Each press of the button shows this many times more. */
const MORE = 4;

/** The coordinator knows the calm groups of site labels, so "all" lists those too. */
const SHOWS = { all: "All", firing: "Firing", pending: "Pending" };

export function Groups({ rule, nowMs }) {
  const [show, setShow] = useState("all");
  const [typed, setTyped] = useState({});
  const texts = rule.by.map((name) => typed[name] ?? "");
  const choice = ([value, words]) =>
    html`<button aria-pressed=${`${value === show}`} onClick=${() => setShow(value)}>${words}</button>`;
  const search = (name, i) =>
    html`<${Search} label="Find by ${name}" text=${texts[i]} onText=${(text) => setTyped({ ...typed, [name]: text })} />`;
  const tools = html`
    ${rule.by.map(search)}
    <div class="choice" role="group" aria-label="Which groups">${Object.entries(SHOWS).map(choice)}</div>
  `;
  const query = groupQuery({ show, search: texts.find(Boolean) ?? "" });
  return html`
    <${Card} title="Groups" tools=${tools}>
      ${
        rule.current
          ? html`<${List} key=${query} rule=${rule} query=${query} named=${texts.every(Boolean) && typed} nowMs=${nowMs} />`
          : html`<${Absent} problem="the rule has no status" />`
      }
    <//>
  `;
}

/** Only the rows that are shown are asked for, so the answer is as small in a storm as on any other day. */
function List({ rule, query, named, nowMs }) {
  const [limit, setLimit] = useState(FIRST_ROWS);
  const { data, problem } = usePoll(`${rulePath(rule.name)}/groups?${query}&limit=${limit}`, 1000);
  if (!data || problem) return html`<${Absent} problem=${problem} />`;
  const { groups, total } = data;
  const isListed = named && groups.some(({ group }) => rule.by.every((name) => group[name] === named[name]));
  const row = (status) =>
    html`<${Row} key=${groupQuery(status.group)} rule=${rule} status=${status} nowMs=${nowMs} />`;
  return html`
    <ol class="groups">${groups.map(row)}</ol>
    ${groups.some((status) => valueAt(status) !== null) && html`<p class="note">Each value is from the group's last change of status. Open a group for its value now.</p>`}
    ${total === 0 && !named && html`<p class="empty">No such group needs attention. Type a whole name to look up any other.</p>`}
    ${
      total > groups.length &&
      html`
      <p class="more">
        <span class="note">${plain(groups.length)} of ${plain(total)}, the worst first. Search to narrow them.</span>
        <button onClick=${() => setLimit(limit * MORE)}>Show more</button>
      </p>
    `
    }
    ${named && !isListed && html`<${LookUp} rule=${rule} group=${named} nowMs=${nowMs} />`}
  `;
}

function LookUp({ rule, group, nowMs }) {
  const { data, problem } = usePoll(`${rulePath(rule.name)}/group?${groupQuery(group)}`, 1000);
  if (!data || problem) return html`<${Absent} problem=${problem} />`;
  return html`
    <ol class="groups looked-up"><${Row} rule=${rule} status=${data} nowMs=${nowMs} /></ol>
    <p class="note">Open it for its value and its chart, and to learn whether any site has seen that name.</p>
  `;
}

function Row({ rule, status, nowMs }) {
  const [look, value, sinceMs] = [lookOf(status, rule), valueAt(status), pendingSinceMs(status)];
  const ago = `${duration(nowMs - status.changed_at_unix_ms)} ago`;
  return html`
    <li>
      <a href=${ruleLink(rule.name, status.group)}>
        <${Badge} look=${look} />
        <strong><${GroupName} group=${status.group} by=${rule.by} /></strong>
        ${
          look === "PENDING"
            ? html`<${Wait} sinceMs=${sinceMs} rule=${rule} nowMs=${nowMs} />`
            : html`<span>${value !== null && html`${number(value, rule.limit)} <small>${ago}</small>`}</span>`
        }
      </a>
    </li>
  `;
}
