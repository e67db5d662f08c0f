// Every site, and what listening to them costs.

import { html } from "../vendor/preact-htm.js";
import { usePoll } from "../api.js";
import { count, duration, plain, printable } from "../format.js";
import { Absent, Card, Notice, Search, Shape, matches } from "../parts.js";
import { siteLink, useKept } from "../routes.js";
import { STATES, Square, remarks, stateOf } from "./state.js";
import { Traffic } from "./traffic.js";

const ROWS_MAX = 12;
/** A fleet up to this size gets large squares. */
const SMALL_FLEET = 100;
const NAMED_REFUSALS = 10;

export function FleetView({ rules, leaseMs, inContact }) {
  const [query, setQuery] = useKept("sites", "");
  const { data, problem } = usePoll("sites", 1000);
  if (!inContact || problem || !data) {
    return html`
      <div class="heading"><h1>Fleet</h1></div>
      <div class="card"><${Absent} problem=${inContact ? problem : "there is no contact"} /></div>
    `;
  }
  const sites = data.sites.map((site) => ({ ...site, state: stateOf(site) }));
  return html`
    <div class="heading">
      <div role="status">
        <${Headline} sites=${sites} />
        <p>Silence is normal. A site is missing after ${duration(leaseMs)} of it, or once it fails to answer a question.</p>
      </div>
    </div>
    <${Refused} sites=${data.refused.filter((site) => site.retired)} title="Retired, but still running" />
    <${Refused} sites=${data.refused.filter((site) => !site.retired)} title="Running, but never added" />
    <${Squares} sites=${sites} onPick=${setQuery} />
    <div class="columns wide-first">
      <${SiteTable} sites=${sites} query=${query} onQuery=${setQuery} />
      <${Traffic} hasKeys=${rules.some((rule) => rule.isKeyed)} />
    </div>
  `;
}

function Headline({ sites }) {
  const tally = (name) => sites.filter((site) => site.state.name === name).length;
  const [all, missing, away] = [count(sites.length, "site"), tally("missing"), tally("excluded")];
  const others = [
    away > 0 && `${away} away for maintenance`,
    tally("duplicate") > 0 && `${tally("duplicate")} running twice`,
    tally("stopped") > 0 && `${tally("stopped")} without input`,
    tally("late") > 0 && `${tally("late")} with late input`,
    tally("lost") > 0 && `${tally("lost")} with lost input`,
    tally("faulty") > 0 && `${tally("faulty")} with incomplete input`,
    tally("alone") > 0 && `${tally("alone")} down to one machine`,
  ].filter(Boolean);
  const first = missing ? `${missing} of ${all} missing` : others.length ? all : `${all}, all present`;
  const look = sites.some((site) => site.state.look === "UNCERTAIN") ? "UNCERTAIN" : "SAFE";
  return html`<h1 class=${look}><${Shape} look=${look} />${[first, ...others].join(", ")}</h1>`;
}

/** These names are whatever a process claimed when it dialled. */
function Refused({ sites, title }) {
  if (sites.length === 0) return null;
  const names = sites.slice(0, NAMED_REFUSALS).map((site) => printable(site.name));
  const others = sites.length > names.length ? ` and ${plain(sites.length - names.length)} more` : "";
  return html`
    <${Notice} look="UNCERTAIN" title="${title}: ${names.join(", ")}${others}">
      <p>Records that are sent there count for no rule. Stop the process, or use <code>safezone sites add</code>.</p>
    <//>
  `;
}

/** A square for each site, by region. The table says the same to a keyboard or a screen reader. */
function Squares({ sites, onPick }) {
  const regionOf = (site) => site.labels.region ?? "";
  const regions = [...new Set(sites.map(regionOf))].sort();
  const square = ({ name, state }) =>
    html`<a class="square ${state.name}" href=${siteLink(name)} tabindex="-1" title="${name}: ${state.words}">${state.mark}</a>`;
  const region = (name, members = sites.filter((site) => regionOf(site) === name)) => html`
    <div key=${name}>
      ${(name || regions.length > 1) && html`<p class="note">${name || "no region"} · ${plain(members.length)}</p>`}
      <div class="squares">${members.map(square)}</div>
    </div>
  `;
  const key = (state) => {
    const tally = sites.filter((site) => site.state === state).length;
    return (
      tally > 0 &&
      html`<span onClick=${() => onPick(state.words)}><${Square} state=${state} />${state.words}: ${plain(tally)}</span>`
    );
  };
  return html`
    <div class="card" aria-hidden="true">
      <div class="regions-map ${sites.length <= SMALL_FLEET ? "few" : ""}">${regions.map((name) => region(name))}</div>
      <div class="legend states">${STATES.map(key)}</div>
    </div>
  `;
}

function SiteTable({ sites, query, onQuery }) {
  const found = sites
    .filter((site) => matches([site.name, site.state.words, ...Object.values(site.labels)].join(" "), query))
    .sort((a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state));
  // No site that is in trouble or in maintenance is left out, however many there are.
  const shown = found.filter(
    (site, i) => i < ROWS_MAX || site.state.look === "UNCERTAIN" || site.maintenance,
  );
  return html`
    <${Card} title="Sites" tools=${html`<${Search} label="Name, label or state" text=${query} onText=${onQuery} />`}>
      <table class="sites">
        <thead><tr><th>Site</th><th>State</th><th>Silent for</th><th>Lag</th><th>Records, roughly</th></tr></thead>
        <tbody>${shown.map((site) => html`<${SiteRow} key=${site.name} site=${site} />`)}</tbody>
      </table>
      ${shown.length < found.length && html`<p class="note">And ${plain(found.length - shown.length)} more. Search to find one.</p>`}
      ${found.length === 0 && html`<p class="empty">No site matches.</p>`}
    <//>
  `;
}

const SiteRow = ({ site }) => html`
  <tr class="${site.state.name} ${site.state.look}">
    <th scope="row"><a href=${siteLink(site.name)}>${site.name}</a> <small>${site.labels.region}</small></th>
    <td>${site.state.words}<small>${remarks(site).join(" · ")}</small></td>
    <td>${site.silent_ms === null ? "not heard yet" : duration(site.silent_ms)}</td>
    <td>${site.lag_ms === null ? "—" : `${plain(site.lag_ms)} ms`}</td>
    <td>${site.present ? plain(site.records) : "—"}</td>
  </tr>
`;
