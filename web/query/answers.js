// What the sites have said to a query, or of a rule that is tried.

import { html } from "../vendor/preact-htm.js";
import { TICK_MS, clock, count, duration, endOfTickMs, number, plain } from "../format.js";
import { Card, Command, Fact, GroupName, Notice, SiteNames, quoted } from "../parts.js";
import { ruleOf, wordsOf } from "./form.js";

const shown = (value, limit) => (value === null ? "—" : Number.isInteger(value) ? plain(value, 21) : number(value, limit));

/** The records that an answer does not have. Sites with the same problem are named together. */
export function LeftOut({ answer: { missing_sites: missing, problems }, warnings = [] }) {
  const sitesWith = (detail) => problems.filter((it) => it.detail === detail).map((it) => it.site);
  const details = [...new Set(problems.map((it) => it.detail))];
  if (missing.length + details.length + warnings.length === 0) return null;
  return html`
    <${Notice} look="UNCERTAIN" title=${missing.length + details.length > 0 ? "Some records are left out" : "It may find otherwise once it runs"}>
      ${missing.length > 0 && html`<p>No answer from <${SiteNames} names=${missing} />.</p>`}
      ${details.map((detail) => html`<p><${SiteNames} names=${sitesWith(detail)} />: ${detail}.</p>`)}
      ${warnings.map((warning) => html`<p>${warning[0].toUpperCase() + warning.slice(1)}.</p>`)}
    <//>
  `;
}

/** When an answer is from, and how much of the window and of the fleet it has. */
export function Covers({ answer: { tick, sites, excluded_sites: excluded, cut_short_at_tick: first }, children }) {
  return html`
    <p class="note">
      At ${clock(endOfTickMs(tick))}, from ${count(sites, "site")}.${" "}
      ${first !== null && `Only the last ${duration((tick + 1 - first) * TICK_MS)} count, as the logs do not reach over the window. `}
      ${excluded.length > 0 && html`Away for maintenance: <${SiteNames} names=${excluded} />. `}${children}
    </p>
  `;
}

function Rows({ rows, by, limit }) {
  const row = ({ values, records, value }) => html`
    <tr>
      <th scope="row">${by.length > 0 ? html`<${GroupName} group=${values} by=${by} />` : "All records"}</th>
      <td>${plain(records)}</td>
      <td>${shown(value, limit)}</td>
    </tr>
  `;
  return html`
    <table class="explained">
      <thead><tr><th>${by.join(" · ")}</th><th>Records</th><th>Value</th></tr></thead>
      <tbody>${rows.map(row)}</tbody>
    </table>
  `;
}

export function QueryAnswer({ query, answer }) {
  const { rows, by, proved, proved_rows: provedRows } = answer;
  return html`
    <${Card} title=${by.length === 0 ? "The value" : `The ${query.order} values`}>
      <${LeftOut} answer=${answer} />
      ${rows.length > 0 ? html`<${Rows} rows=${rows} by=${by} />` : html`<p class="empty">No group has enough records and a value.</p>`}
      <${Covers} answer=${answer}>
        ${!proved && `Each row is exact, but one that is left out may come ${provedRows > 0 ? `after the first ${provedRows}` : "before them"}.`}
      <//>
      <p class="note"><${Command} words=${wordsOf(query).map(quoted).join(" ")} /></p>
    <//>
  `;
}

function verdict({ by, across, proved, value }) {
  if (by.length === 0 && across === 0 && value === null) return "It has no value now";
  if (by.length === 0) return across > 0 ? "It is past this limit now" : "It is not past this limit now";
  if (across === 0) return proved ? "No group is past this limit now" : "No group was found past this limit";
  return `${proved ? "" : "At least "}${count(across, "group")} ${across === 1 ? "is" : "are"} past this limit now`;
}

export function PreviewAnswer({ query, limit, name, answer: { rules: [found] } }) {
  const { by, worst, cost } = found;
  const rows = by.length > 0 ? worst : [{ values: {}, records: found.records, value: found.value }];
  const sums = cost.shares_sums_with ? `${cost.shares_sums_with} has them already` : "sites would add them up anew";
  return html`
    <${Card} title=${verdict(found)}>
      <${LeftOut} answer=${found} warnings=${found.warnings} />
      ${rows.length > 0 && html`<${Rows} rows=${rows} by=${by} limit=${limit} />`}
      <${Covers} answer=${found}>
        ${found.across > worst.length && `These are the worst ${worst.length}. `}
        ${!found.proved && "The groups near this limit are too many to check them all."}
      <//>
    <//>
    <${Card} title="What it would cost the busiest site">
      <dl class="facts">
        <${Fact} name="Counters" note=${sums}>${plain(cost.sums)}${cost.keys > 0 && " for each group"}<//>
        ${cost.keys > 0 && html`<${Fact} name="Groups" note="in the window">${plain(cost.keys)}<//>`}
        <${Fact} name="Records" note="a second">${plain(cost.records_per_s, 2)}<//>
      </dl>
      <p class="note">To see what it finds over some days, apply it as a shadow rule, which pages nobody. <code>safezone rules preview</code> estimates its memory and traffic.</p>
      <pre class="tried">${ruleOf(query, limit, name)}</pre>
    <//>
  `;
}
