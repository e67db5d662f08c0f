// A rule's changes of status, newest first. Each that has a cut leads to it.

import { html } from "../vendor/preact-htm.js";
import { moment, number } from "../format.js";
import { Absent, Badge, Card } from "../parts.js";

export function History({ rule, poll: { data: changes, problem }, chosen }) {
  const row = (change) => html`
    <li key=${change.epoch}>
      <a href=${change.cut_tick === null ? null : `#/rules/${rule.name}/${change.epoch}`}
        aria-current=${change.epoch === chosen ? "true" : null}>
        <time>${moment(change.changed_at_unix_ms)}</time>
        <${Badge} status=${change.status} />
        <span>${change.reason ?? number(change.value, rule.limit)}${change.partial?.across && "; the rest are across"}</span>
      </a>
    </li>
  `;
  return html`
    <${Card} title="History">
      ${changes ? html`<ol class="history">${changes.map(row)}</ol>` : html`<${Absent} problem=${problem} />`}
    <//>
  `;
}
