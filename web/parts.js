// Pieces that several views use.

import { html } from "./vendor/preact-htm.js";
import { number } from "./format.js";

const RING = "M8 1.5a6.5 6.5 0 1 0 0 13a6.5 6.5 0 0 0 0-13z";

/** Each status has a shape of its own, so that none depends on its colour. */
const SHAPES = {
  SAFE: "M2.5 8.5l3.5 3.5l7.5-8",
  FIRING: "M8 1.8l6.7 12H1.3zM8 6.6v2.8M8 11.7v.01",
  UNCERTAIN: "M8 1l7 7l-7 7l-7-7zM8 8v.01M5.3 8v.01M10.7 8v.01",
  PENDING: `${RING}M8 5v3l2 1.5`,
  UNKNOWN: `${RING}M3.5 12.5l9-9`,
};

export const Shape = ({ status }) =>
  html`<svg class="shape" viewBox="0 0 16 16" aria-hidden="true"><path d=${SHAPES[status]} /></svg>`;

export const Badge = ({ status }) =>
  html`<span class="badge ${status}"><${Shape} status=${status} />${status}</span>`;

export const Notice = ({ status, title, role, children }) => html`
  <div class="notice ${status}" role=${role}>
    <${Shape} status=${status} />
    <div><strong>${title}</strong>${children}</div>
  </div>
`;

export const Card = ({ title, tools, children }) => html`
  <section class="card">
    <header><h2>${title}</h2>${tools}</header>
    ${children}
  </section>
`;

/** Stands in for the data of a poll that has none fit to show. */
export const Absent = ({ problem }) =>
  html`<p class="empty">${problem ? `Not known: ${problem}.` : "Loading…"}</p>`;

export const Search = ({ label, text, onText }) => html`
  <input type="search" aria-label=${label} placeholder=${label} value=${text}
    onInput=${(event) => onText(event.target.value)} />
`;

export const matches = (text, query) => text.toLowerCase().includes(query.trim().toLowerCase());

export const Value = ({ rule: { reading, limit } }) =>
  reading ? `${reading.isEstimate ? "≈ " : ""}${number(reading.value, limit)}` : "—";
