// Who changed the rules and the fleet.

import { html } from "./vendor/preact-htm.js";
import { usePoll } from "./api.js";
import { moment } from "./format.js";
import { Absent } from "./parts.js";

export function EditsView() {
  const { data, problem } = usePoll("edits", 5000);
  return html`
    <div class="heading">
      <div><h1>Changes</h1><p>Who changed the rules and the fleet, newest first.</p></div>
    </div>
    <div class="card">${data ? html`<${Edits} edits=${data} />` : html`<${Absent} problem=${problem} />`}</div>
  `;
}

export function Edits({ edits }) {
  if (edits.length === 0) return html`<p class="empty">No change has been recorded.</p>`;
  const row = ({ subject, version, at_unix_ms, author, summary }) => html`
    <li key="${subject} ${version}">
      <time>${moment(at_unix_ms)}</time>
      <span>${summary}</span>
      <small>
        <${Author} ...${author} /> ·${" "}
        ${subject === "rules" ? html`<a href="v1/config/${version}">rules version ${version}</a>` : `${subject} version ${version}`}
      </small>
    </li>
  `;
  return html`<ol class="edits">${edits.map(row)}</ol>`;
}

/** A user's name is only as good as the token that passed it on, so both are shown. */
function Author({ token, user }) {
  if (!token && !user) return "someone with no token";
  return html`<b>${user ?? token}</b>${user && token && `, by way of ${token}`}`;
}
