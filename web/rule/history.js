// Changes of status, newest first. Each that has a cut leads to it.

import { html } from "../vendor/preact-htm.js";
import { moment, number } from "../format.js";
import { Absent, Badge, Card } from "../parts.js";
import { ruleLink } from "../routes.js";
import { lookOf, valueAt } from "../rules.js";

const ROWS_MAX = 100;

export const History = ({ rule, answer: { data: changes, problem }, chosen }) => html`
  <${Card} title="Changes of status">
    ${changes ? html`<${Changes} changes=${changes} ruleOf=${() => rule} chosen=${chosen} />` : html`<${Absent} problem=${problem} />`}
  <//>
`;

/** `subject(change)` names what changed, where the page around the list does not. */
export function Changes({ changes, ruleOf, subject, chosen }) {
  if (changes.length === 0) return html`<p class="empty">No change is on record.</p>`;
  const row = (change) => {
    const [rule, value, name] = [ruleOf(change), valueAt(change), subject?.(change)];
    const hasOwnCut = change.cut_tick !== null && (change.group || !rule?.isGrouped);
    const detail = [value !== null && number(value, rule?.limit), !name && change.reason].filter(Boolean);
    return html`
      <li key=${change.epoch}>
        <a href=${hasOwnCut ? ruleLink(change.rule, change.group, change.epoch) : null}
          aria-current=${change.epoch === chosen ? "true" : null}>
          <time>${moment(change.changed_at_unix_ms)}</time>
          <${Badge} look=${lookOf(change, rule)} />
          <span class="what ${change.reason ? "long" : ""}">${name && html`<span class="subject">${name}</span>`}<span>${detail.join(" · ")}</span></span>
        </a>
      </li>
    `;
  };
  return html`
    <ol class="history">${changes.slice(0, ROWS_MAX).map(row)}</ol>
    ${changes.length >= ROWS_MAX && html`<p class="note">These are the latest ${ROWS_MAX}. <a href="#/incidents">The incidents</a> go further back.</p>`}
  `;
}
