// Pieces that several views use.

import { html, useState } from "./vendor/preact-htm.js";
import { homeUrl } from "./api.js";
import { number, plain, printable } from "./format.js";
import { siteLink } from "./routes.js";

const RING = "M8 1.5a6.5 6.5 0 1 0 0 13a6.5 6.5 0 0 0 0-13z";
const WARNING = "M8 1.8l6.7 12H1.3zM8 6.6v2.8M8 11.7v.01";
const NAMED_SITES = 5;

/** Each look has a shape or a word of its own, so that none depends on its colour. */
const SHAPES = {
  FIRING: WARNING,
  ACROSS: WARNING,
  OPEN: WARNING,
  PENDING: `${RING}M8 5v3l2 1.5`,
  UNCERTAIN: "M8 1l7 7l-7 7l-7-7zM8 8v.01M5.3 8v.01M10.7 8v.01",
  NEW: `${RING}M8 5.5v5M5.5 8h5`,
  CALM: "M1.8 8.8c2-3.6 4-3.6 6.2-.8s4.2 2.8 6.2-.8",
  SAFE: "M2.5 8.5l3.5 3.5l7.5-8",
  UNKNOWN: `${RING}M3.5 12.5l9-9`,
  NOTE: `${RING}M8 7.5V11M8 5v.01`,
};

/** What on-call reads for a look, where that is not its name. */
export const wordOf = (look) => ({ ACROSS: "FIRING", OPEN: "UNRESOLVED", CALM: "NOT FIRING" })[look] ?? look;

const MEANINGS = {
  ACROSS: "Some data is missing, and the rest is past the limit",
  OPEN: "The failure no longer shows, but data is missing, so its page stays open",
  CALM: "A few sites are missing, and the rest are within the limit",
  PENDING: "Past the limit, and waiting to see whether that lasts",
  NEW: "It has just been applied, and has no status yet",
};

export const Shape = ({ look }) =>
  html`<svg class="shape" viewBox="0 0 16 16" aria-hidden="true"><path d=${SHAPES[look]} /></svg>`;

export const Badge = ({ look, children }) =>
  html`<span class="badge ${look}" title=${MEANINGS[look]}><${Shape} look=${look} />${children ?? wordOf(look)}</span>`;

/** A few words beside a name, such as "silenced". */
export const Mark = ({ title, children }) => html` <span class="mark" title=${title}>${children}</span>`;

export const ShadowMark = () => html`<${Mark} title="The rule has shadow = true">shadow: pages nobody<//>`;

export const Notice = ({ look, title, role, children }) => html`
  <div class="notice ${look}" role=${role}>
    <${Shape} look=${look} />
    <div><strong>${title}</strong>${children}</div>
  </div>
`;

export const Card = ({ title, tools, children }) => html`
  <section class="card">
    <header><h2>${title}</h2>${tools}</header>
    ${children}
  </section>
`;

/** One figure in a `dl` of class `facts`. */
export const Fact = ({ name, note, children }) =>
  html`<div><dt>${name}</dt><dd>${children}</dd><dd class="note">${note}</dd></div>`;

/** Stands in for the data of a poll that has none fit to show. */
export const Absent = ({ problem }) =>
  html`<p class="empty">${problem ? `Not known: ${problem}.` : "Loading…"}</p>`;

/** The list follows every key. Enter puts a phone's keyboard away, unless there is more for it to do. */
export const Search = ({ label, text, onText, onEnter = (input) => input.blur() }) => html`
  <input type="search" aria-label=${label} placeholder=${label} value=${text} autocapitalize="off" spellcheck=${false}
    onInput=${(event) => onText(event.target.value)} onKeyDown=${(event) => event.key === "Enter" && onEnter(event.target)} />
`;

/** A word of a command, as a shell needs it. */
export const quoted = (word) => (/^[\w.,:=/-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);

/** A command that reaches the coordinator which served this page. */
export function Command({ words }) {
  const url = homeUrl().replaceAll("'", "%27");
  return html`
    <code class="command">safezone ${words} --url '${url}'</code>
    ${location.protocol === "https:" && html` <small>with SAFEZONE_CA and SAFEZONE_TOKEN_FILE set</small>`}
  `;
}

export const matches = (text, query) => text.toLowerCase().includes(query.trim().toLowerCase());

export const Value = ({ rule: { reading, limit } }) =>
  reading ? `${reading.isEstimate ? "≈ " : ""}${number(reading.value, limit)}` : "—";

export const joined = (items, separator) => items.flatMap((item, i) => (i ? [separator, item] : [item]));

/** A group's values, in the order of `by` if that is given. */
export const GroupName = ({ group, by = Object.keys(group) }) =>
  joined(
    by.map((name) => html`<bdi title=${name}>${printable(group[name] ?? "")}</bdi>`),
    " · ",
  );

/** The first few of some sites, each a link to its page, and the rest at a click. */
export function SiteNames({ names }) {
  const [most, setMost] = useState(NAMED_SITES);
  const links = names.slice(0, most).map((name) => html`<a href=${siteLink(name)}>${name}</a>`);
  const others = names.length - links.length;
  const rest = html` and <button class="link" onClick=${() => setMost(Infinity)}>${plain(others)} more</button>`;
  return html`${joined(links, ", ")}${others > 0 && rest}`;
}

export const Tags = ({ tags }) =>
  Object.entries(tags).map(
    ([name, text]) =>
      html`<span class="tag">${name}: ${/^https?:\/\//.test(text) ? html`<a href=${text}>${text}</a>` : text}</span>`,
  );
