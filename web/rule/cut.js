// The cut behind a change, and the sites that moved the value most.

import { html, useEffect, useState } from "../vendor/preact-htm.js";
import { call } from "../api.js";
import { count, endOfTickMs, moment, number, signed } from "../format.js";
import { Absent, Card } from "../parts.js";

const RETRY_MS = 3000;

/** A cut never changes, so it is asked for only until it comes. */
function useCut(epoch, exists) {
  const [loaded, setLoaded] = useState({});
  useEffect(() => {
    let wanted = exists;
    const load = async () => {
      if (!wanted) return;
      const outcome = await call(`cuts/${epoch}`).then(
        (cut) => ({ cut }),
        (error) => ({ problem: error.message }),
      );
      if (wanted) setLoaded({ epoch, ...outcome });
      if (outcome.problem) setTimeout(load, RETRY_MS);
    };
    load();
    return () => (wanted = false);
  }, [epoch]);
  return loaded.epoch === epoch ? loaded : {};
}

export function CutCard({ rule, epoch }) {
  const isLatest = epoch === rule.current.epoch;
  const exists = !isLatest || rule.current.cut_tick !== null;
  const { cut, problem } = useCut(epoch, exists);
  const tools =
    !isLatest && html`<span>An earlier change · <a href="#/rules/${rule.name}">back to the latest</a></span>`;
  return html`
    <${Card} title="Sites that moved the value most" tools=${tools}>
      ${!exists && html`<p class="empty">This status rests on no cut.</p>`}
      ${exists && (cut ? html`<${Movers} cut=${cut} rule=${rule} /><${Inputs} cut=${cut} rule=${rule} />` : html`<${Absent} problem=${problem} />`)}
    <//>
  `;
}

function Movers({ cut: { movers, moved_since_tick: since, tick }, rule }) {
  if (movers.length === 0) return html`<p class="empty">No site stands out at this cut.</p>`;
  const largest = Math.max(...movers.map((mover) => Math.abs(mover.moved_by))) || 1;
  const span =
    since === null
      ? "Against the value without that site."
      : `Between the cuts of ${moment(endOfTickMs(since))} and ${moment(endOfTickMs(tick))}.`;
  const way = (by) => (by > 0 === (rule.above !== null) ? "toward" : "away");
  const row = ({ site, moved_by }) => html`
    <li>
      <span>${site}</span>
      <span><i class="bar ${way(moved_by)}" style=${{ width: `${(100 * Math.abs(moved_by)) / largest}%` }}></i></span>
      <span>${signed(moved_by)}</span>
    </li>
  `;
  return html`
    <p class="note">${span} Solid bars pushed toward firing.</p>
    <ol class="bars movers">${movers.map(row)}</ol>
  `;
}

const Inputs = ({ cut, rule }) => html`
  <dl class="inputs">
    <dt>${cut.partial ? "Partial cut" : "Cut"}</dt>
    <dd>
      ${number(cut.value, rule.limit)} at ${moment(endOfTickMs(cut.tick))},${" "}
      <a href="v1/cuts/${cut.epoch}">from ${count(cut.sites.length, "site")}</a>
    </dd>
    <dt>Check it</dt>
    <dd><code>safezone audit ${cut.epoch}</code></dd>
  </dl>
`;
