// The card around the chart: its data, its range, and "exact value now".

import { html, useEffect, useRef, useState } from "../vendor/preact-htm.js";
import { call, useAnswer, usePoll } from "../api.js";
import { TICK_MS, clock, duration, endOfTickMs, moment, number } from "../format.js";
import { Absent, Card } from "../parts.js";
import { rulePath, withOwnLimit } from "../rules.js";
import { Chart } from "./chart.js";

export const RANGES_MS = [60_000, 600_000, 3_600_000, 86_400_000];
const SHORTEST_MS = 30_000;
/** The coordinator thins what is older than an hour, so a page that stays open starts afresh this often. */
const RELOAD_MS = 600_000;
/** A cut's value is known a little after its tick, so each call looks back this far. */
const OVERLAP_TICKS = 50;

/** Asks only for the newest points, and adds them to those that are held. */
async function extend(name, earlier) {
  const isFresh = earlier && Date.now() - earlier.loadedMs < RELOAD_MS;
  const held = isFresh ? earlier : { exact: [], estimates: [], partial_ticks: [], loadedMs: Date.now() };
  const newest = Math.max(held.exact.at(-1)?.tick ?? 0, held.estimates.at(-1)?.tick ?? 0);
  const since = Math.max(newest - OVERLAP_TICKS, 0);
  const news = await call(`${rulePath(name)}/series?since_tick=${since}`);
  const join = (kind) => {
    const last = held[kind].at(-1)?.tick ?? 0;
    return [...held[kind], ...news[kind].filter((point) => point.tick > last)];
  };
  return { ...held, exact: join("exact"), estimates: join("estimates"), partial_ticks: [...new Set([...held.partial_ticks, ...(news.partial_ticks ?? [])])] };
}

export function Trend({ rule, incident, changes, nowMs }) {
  const { data, problem } = usePoll(rule.name, 1000, (held) => extend(rule.name, held));
  return html`
    <${TrendCard} rule=${rule} series=${data} problem=${problem} ranges=${RANGES_MS} changes=${changes} nowMs=${nowMs}
      incident=${incident} tools=${html`<${ExactNow} rule=${rule} />`} />
  `;
}

/** An incident, with some time on either side. */
function spanAround({ started_at_unix_ms: startMs, ended_at_unix_ms }, nowMs) {
  const endMs = ended_at_unix_ms ?? nowMs;
  const marginMs = Math.max((endMs - startMs) / 2, SHORTEST_MS / 2);
  return [startMs - marginMs, Math.min(endMs + marginMs, nowMs)];
}

/** It shows `incident` from when that is chosen until a range is. */
export function TrendCard({ rule, series, problem, ranges, incident, changes, nowMs, tools, children }) {
  const [pickedMs, setPickedMs] = useState(null);
  const buttons = useRef();
  useEffect(() => {
    setPickedMs(null);
    if (incident) buttons.current.closest(".card").scrollIntoView({ block: "nearest" });
  }, [incident?.id]);
  const rangeMs = pickedMs ?? (incident ? null : ranges[1]);
  // The limit may have changed since an incident, so its chart has the one that paged, or else none.
  const cut = useAnswer(incident ? `cuts/${incident.id}` : null).data;
  const drawn = rangeMs ? rule : cut ? withOwnLimit(rule, cut) : { ...rule, limit: NaN };
  const firsts = [series?.exact[0], series?.partial?.[0], series?.estimates[0]];
  const firstMs = Math.min(...firsts.map((point) => (point?.tick ?? Infinity) * TICK_MS));
  const spanMs = rangeMs
    ? [Math.min(Math.max(nowMs - rangeMs, firstMs), nowMs - SHORTEST_MS), nowMs]
    : spanAround(incident, nowMs);
  const range = (ms) =>
    html`<button aria-pressed=${`${ms === rangeMs}`} onClick=${() => setPickedMs(ms)}>${ms ? duration(ms) : "Incident"}</button>`;
  const subject = rangeMs ? "Value over time" : `Value in the incident of ${moment(incident.started_at_unix_ms)}`;
  const choice = html`
    <div class="choice" ref=${buttons} role="group" aria-label="How far back">${incident && range(null)}${ranges.map(range)}</div>
  `;
  const ticks = spanMs.map((ms) => ms / TICK_MS);
  return html`
    <${Card} title=${rule.look === "UNKNOWN" ? "Value until contact was lost" : subject} tools=${html`${tools}${choice}`}>
      ${
        series
          ? html`<${Chart} rule=${drawn} series=${series} changes=${changes} incident=${incident} ticks=${ticks} nowMs=${nowMs} />`
          : html`<${Absent} problem=${problem} />`
      }
      ${children}
    <//>
  `;
}

function ExactNow({ rule }) {
  const [outcome, setOutcome] = useState("");
  const ask = async () => {
    setOutcome("Asking every site…");
    const answer = call(`${rulePath(rule.name)}/exact`, "POST");
    setOutcome(
      await answer.then(
        (exact) => tell(exact, rule),
        (error) => `Failed: ${error.message}.`,
      ),
    );
  };
  return html`
    <output>${outcome}</output>
    <button onClick=${ask} disabled=${!rule.current}>Exact value now</button>
  `;
}

function tell({ exact, fresh, partial }, rule) {
  if (!exact) return "It has no value now.";
  const cover = partial || rule.current.status === "UNCERTAIN" ? ", on incomplete data" : "";
  const found = `${number(exact.value, rule.limit)} at ${clock(endOfTickMs(exact.tick))}${cover}`;
  return fresh ? `Exactly ${found}.` : `The sites were asked a moment ago, so try again in 10 s. The last exact value was ${found}.`;
}
