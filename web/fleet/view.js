// Every site, and what listening to them costs.

import { html, useState } from "../vendor/preact-htm.js";
import { usePoll } from "../api.js";
import { count, duration, plain } from "../format.js";
import { Absent, Card, Search, Shape, matches } from "../parts.js";
import { Traffic } from "./traffic.js";

const ROWS_MAX = 12;
/** A fleet up to this size gets large squares. */
const SMALL_FLEET = 100;

const WORST_FIRST = ["missing", "relayed", "present"];
const MARKS = { missing: "✕", relayed: "↷" };

const stateOf = (site) => (!site.present ? "missing" : site.via ? "relayed" : "present");

export function FleetView({ leaseMs, inContact }) {
  const [query, setQuery] = useState("");
  const { data, problem } = usePoll("sites", 1000);
  if (!inContact || problem || !data) {
    return html`
      <div class="heading"><h1>Fleet</h1></div>
      <div class="card"><${Absent} problem=${inContact ? problem : "there is no contact"} /></div>
    `;
  }
  const { sites } = data;
  const missing = sites.filter((site) => !site.present).length;
  const status = missing ? "UNCERTAIN" : "SAFE";
  const all = count(sites.length, "site");
  return html`
    <div class="heading">
      <div role="status">
        <h1 class=${status}><${Shape} status=${status} />${missing ? `${missing} of ${all} missing` : `${all}, all present`}</h1>
        <p>Silence is normal. A site is missing after ${duration(leaseMs)} of it, or once it misses a cut.</p>
      </div>
    </div>
    <${Squares} sites=${sites} onPick=${setQuery} />
    <div class="columns">
      <${SiteTable} sites=${sites} query=${query} onQuery=${setQuery} />
      <${Traffic} />
    </div>
  `;
}

/** A square for each site. The table says the same to a keyboard or a screen reader. */
function Squares({ sites, onPick }) {
  const square = (site) => html`
    <i class="square ${stateOf(site)}" title="${site.name}: ${stateOf(site)}" onClick=${() => onPick(site.name)}>
      ${MARKS[stateOf(site)]}
    </i>
  `;
  const key = (state) => html`
    <span><i class="square ${state}">${MARKS[state]}</i>${plain(sites.filter((s) => stateOf(s) === state).length)} ${state}</span>
  `;
  return html`
    <div class="card" aria-hidden="true">
      <div class="squares ${sites.length <= SMALL_FLEET ? "few" : ""}">${sites.map(square)}</div>
      <div class="legend">${WORST_FIRST.map(key)}</div>
    </div>
  `;
}

function SiteTable({ sites, query, onQuery }) {
  const rank = (site) => WORST_FIRST.indexOf(stateOf(site));
  const found = sites.filter((site) => matches(site.name, query)).sort((a, b) => rank(a) - rank(b));
  // No missing site is left out, however many there are.
  const shown = found.filter((site, i) => i < ROWS_MAX || !site.present);
  return html`
    <${Card} title="Sites" tools=${html`<${Search} label="Find a site" text=${query} onText=${onQuery} />`}>
      <table class="sites">
        <thead><tr><th>Site</th><th>State</th><th>Silent for</th><th>Lag</th><th>Records</th></tr></thead>
        <tbody>${shown.map((site) => html`<${SiteRow} key=${site.name} site=${site} />`)}</tbody>
      </table>
      ${shown.length < found.length && html`<p class="note">And ${plain(found.length - shown.length)} more. Search to find one.</p>`}
      ${found.length === 0 && html`<p class="empty">No site matches.</p>`}
    <//>
  `;
}

const SiteRow = ({ site }) => html`
  <tr class=${stateOf(site)}>
    <th scope="row" title=${site.url}>${site.name}</th>
    <td>${MARKS[stateOf(site)]} ${stateOf(site)}${site.via && ` by ${site.via}`}</td>
    <td>${site.silent_ms === null ? "never heard" : duration(site.silent_ms)}</td>
    <td>${site.lag_ms === null ? "—" : `${plain(site.lag_ms)} ms`}</td>
    <td>${plain(site.records)}</td>
  </tr>
`;
