// Narrowing a list of incidents by state and by time.

import { html } from "../vendor/preact-htm.js";

const HOUR_MS = 3_600_000;
const STATES = { "": "Open or ended", open: "Open", ended: "Ended" };
const TIMES = { "": "Any time", 1: "Last hour", 24: "Last day", 168: "Last week", between: "Between…" };

export const NO_FILTER = { search: "", state: "", time: "", from: "", to: "" };

/** The API's parameters for a filter. The last minute of a range is part of it. */
export const queryOf = ({ search, state, from, to }) => ({
  search: search.trim(),
  state,
  from_unix_ms: from && Date.parse(from),
  to_unix_ms: to && Date.parse(to) + 59_999,
});

/** A time as an input of the type `datetime-local` has it. */
function local(unixMs) {
  return new Date(unixMs - 60_000 * new Date(unixMs).getTimezoneOffset()).toISOString().slice(0, 16);
}

export function Filters({ filter, onChange, nowMs }) {
  const select = (label, options, value, onPick) => html`
    <select aria-label=${label} value=${value} onChange=${(event) => onPick(event.target.value)}>
      ${Object.entries(options).toSorted(([a], [b]) => (b === "") - (a === "")).map(([value, words]) => html`<option value=${value}>${words}</option>`)}
    </select>
  `;
  const pickTime = (time) => onChange({ time, from: Number(time) ? local(nowMs - time * HOUR_MS) : "", to: "" });
  const bound = (label, name) => html`
    <label>${label} <input type="datetime-local" name=${name} value=${filter[name]} onChange=${(event) => onChange({ [name]: event.target.value })} /></label>
  `;
  return html`
    <div class="filters">
      ${select("State", STATES, filter.state, (state) => onChange({ state }))}${select("Time", TIMES, filter.time, pickTime)}
      ${filter.time === "between" && [bound("Open at some time from", "from"), bound("to", "to")]}
    </div>
  `;
}
