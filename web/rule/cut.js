// The cut behind a change: the categories, regions and sites that moved the value most.

import { html, useState } from "../vendor/preact-htm.js";
import { useAnswer } from "../api.js";
import { count, endOfTickMs, moment, number, percent, plain, signed } from "../format.js";
import { Absent, Card, Command, SiteNames } from "../parts.js";
import { ruleLink, siteLink } from "../routes.js";
import { isTowardFiring, withOwnLimit } from "../rules.js";

const EVERYWHERE = "No site stands out, so look for a cause that they share. Those below are worse than the rest only by a little, or by chance.";

/** The cut of an `epoch` if one was chosen. Otherwise it is that of an open incident's `failure`, or else that of `status`. */
export function CutCard({ rule, status, epoch, failure }) {
  const shown = epoch ?? failure ?? status.epoch;
  const isLatest = epoch === null || epoch === status.epoch;
  const exists = shown !== status.epoch || status.cut_tick !== null;
  const answer = useAnswer(exists ? `cuts/${shown}` : null);
  // The epoch comes from the address, and may be any alert's.
  const nameOf = (it) => JSON.stringify([it.rule, it.group]);
  const isForeign = answer.data && nameOf(answer.data) !== nameOf(status);
  const { data: cut, problem } = isForeign ? { problem: "the change in this address is that of another rule or group" } : answer;
  const judged = withOwnLimit(rule, cut);
  const tools =
    !isLatest &&
    html`<span>An earlier change · <a href=${ruleLink(rule.name, status.group)}>back to the latest</a></span>`;
  return html`
    <${Card} title=${cut?.across ? "What broke" : "What moved the value"} tools=${tools}>
      ${!exists && html`<p class="empty">No value was computed for this status.</p>`}
      ${exists && (cut ? html`<${Causes} cut=${cut} rule=${judged} /><${Inputs} cut=${cut} rule=${judged} />` : html`<${Absent} problem=${problem} />`)}
    <//>
  `;
}

function Causes({ cut, rule }) {
  const { categories, regions, movers, blame, moved_since_tick: since, tick } = cut;
  // Only to put each site's region beside it, so the rest is shown without waiting.
  const sites = useAnswer(movers.length > 0 ? "sites" : null).data?.sites ?? [];
  if (categories.length + movers.length === 0) return html`<p class="empty">${whyNoSite(cut)}</p>`;
  const site = ({ site: name }) =>
    html`<a href=${siteLink(name)}>${name}</a> <small>${sites.find((it) => it.name === name)?.labels.region}</small>`;
  const span =
    since === null
      ? "“Moved it by” is how much higher or lower the value is because of those records."
      : `What changed between ${moment(endOfTickMs(since))} and ${moment(endOfTickMs(tick))}.`;
  return html`
    ${blame && html`<p class="blame">${blame === "everywhere" ? EVERYWHERE : html`It is worst <b>${blame}</b>.`}</p>`}
    <p class="note">${span}</p>
    <div class="causes">
      ${categories.length > 0 && html`<${Categories} categories=${categories} />`}
      ${regions.length > 0 && html`<${Movers} noun="Region" movers=${regions} name=${(it) => it.region} rule=${rule} />`}
      ${movers.length > 0 && html`<${Movers} noun="Site" movers=${movers} name=${site} rule=${rule} />`}
    </div>
    ${cut.other_movers > 0 && html`<p class="others">${otherSites(cut)}</p>`}
    ${since === null && movers.length > 0 && html`<p class="note">Sites that are no worse than the average are not listed, and may be past the limit too.</p>`}
  `;
}

function whyNoSite({ across, blame }) {
  if (!across) return "It was within its limit then, so no site is singled out.";
  if (blame) return "No site stands out: the value is much the same at all of them.";
  return "The sites were not compared, as too many groups changed at once. Under Why, split by site.name to see each.";
}

function otherSites({ other_movers: others, other_movers_across: across }) {
  const failing = across > 0 ? `, and ${plain(across)} of them ${across === 1 ? "is" : "are"} past the limit too` : "";
  return `${count(others, "more site")} moved it less${failing}. Under Why, split by site.name to see each.`;
}

const Bar = ({ share, kind }) =>
  html`<span><i class="bar ${kind}" style=${{ width: `${100 * share}%` }}></i></span>`;

const Headings = ({ first, third, fourth }) =>
  html`<p class="headings"><span>${first}</span><span></span><span>${third}</span><span>${fourth}</span></p>`;

function Categories({ categories }) {
  const row = ({ name, share, earlier_share: earlier }) => html`
    <li>
      <span>${name}</span>
      <${Bar} share=${share} kind=${earlier !== null && share < earlier ? "away" : ""} />
      <span>${earlier === null ? "—" : percent(earlier)}</span>
      <span>${percent(share)}</span>
    </li>
  `;
  return html`<${Headings} first="Category" third="Was" fourth="Share" /><ol class="categories">${categories.map(row)}</ol>`;
}

/** A solid bar pushed toward firing. An own value is red if it is across the limit by itself. */
function Movers({ noun, movers, name, rule }) {
  const largest = Math.max(...movers.map((mover) => Math.abs(mover.moved_by))) || 1;
  const own = (value) =>
    isTowardFiring(rule, value - rule.limit) ? html`<b class="across">${number(value)}</b>` : number(value);
  const row = (mover) => html`
    <li>
      <span>${name(mover)}</span>
      <${Bar} share=${Math.abs(mover.moved_by) / largest} kind=${isTowardFiring(rule, mover.moved_by) ? "" : "away"} />
      <span>${signed(mover.moved_by)}</span>
      <span>${mover.own_value === null ? "—" : own(mover.own_value)}</span>
    </li>
  `;
  return html`
    <${Headings} first=${noun} third="Moved it by" fourth="Own value" />
    <ol class=${noun === "Site" ? "movers" : "regions"}>${movers.map(row)}</ol>
  `;
}

const Inputs = ({ cut, rule }) => html`
  <dl class="inputs">
    <dt>Measured</dt>
    <dd>
      ${cut.value !== null && `${number(cut.value, cut.limit ?? rule.limit)} `}at ${moment(endOfTickMs(cut.tick))},${" "}
      from ${count(cut.sites.length, "site")}${cut.partial && ", on incomplete data"}
    </dd>
    ${cut.excluded_sites.length > 0 && html`<dt>Left out</dt><dd><${SiteNames} names=${cut.excluded_sites} />, for maintenance</dd>`}
    ${rule.where && html`<dt>Records</dt><dd>only those where <code>${rule.where}</code></dd>`}
  </dl>
  <${Batches} cut=${cut} />
`;

/** A fleet's rows are made only once someone asks for them. */
function Batches({ cut }) {
  const [isOpen, setOpen] = useState(false);
  const row = ({ site, log, first, last }) => html`
    <tr key=${site}>
      <th scope="row"><a href=${siteLink(site)}>${site}</a></th>
      <td><code>${log}</code></td>
      <td>${first === null ? "none" : `${plain(first)} to ${plain(last)}`}</td>
    </tr>
  `;
  return html`
    <details class="batches" onToggle=${(event) => setOpen(event.target.open)}>
      <summary>Details: the records behind this value</summary>
      <p class="note">The value comes from a <i>cut</i>: these batches of each site's log. This works it out again from those logs:</p>
      <p><${Command} words="audit ${cut.epoch}" /></p>
      <table class="sites">
        <thead><tr><th>Site</th><th>Log</th><th>Batches</th></tr></thead>
        <tbody>${isOpen && cut.sites.map(row)}</tbody>
      </table>
      <p class="note"><a href="v1/cuts/${cut.epoch}">The cut as JSON</a></p>
    </details>
  `;
}
