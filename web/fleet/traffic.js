// The messages spent, beside what the alternatives would spend.

import { html } from "../vendor/preact-htm.js";
import { usePoll } from "../api.js";
import { count, plain } from "../format.js";
import { Absent, Card } from "../parts.js";

/** Raw shipping is thousands of times the others, so its bar is broken off at this multiple of them. */
const SCALE_MAX = 1.5;

export function Traffic({ hasKeys }) {
  const { data, problem } = usePoll("traffic", 2000);
  return html`
    <${Card} title="Traffic">
      ${data && !problem ? html`<${Comparison} traffic=${data} />` : html`<${Absent} problem=${problem} />`}
      ${hasKeys && html`<p class="note">Regular reports would list every group, so with groups, compare the bytes: <code>safezone backtest --compare</code>.</p>`}
    <//>
  `;
}

function Comparison({ traffic }) {
  const {
    messages_per_site_s: spent,
    push_messages_per_site_s: push,
    raw_messages_per_site_s: raw,
  } = traffic;
  const scale = Math.max(spent, push) * SCALE_MAX;
  const row = (name, rate, kind) => html`
    <li>
      <span>${name}</span>
      <span><i class="bar ${kind} ${rate > scale ? "broken" : ""}" style=${{ width: `${Math.min(rate / scale, 1) * 100}%` }}></i></span>
      <span>${plain(rate, 3)}</span>
    </li>
  `;
  return html`
    <p class="saving"><b>${Math.round((100 * spent) / push)}%</b> of the messages that regular reports would take</p>
    <p class="note">Messages per site per second, both ways, over the last ${Math.round(traffic.seconds)} s.</p>
    ${traffic.coordinators_left_out > 0 && html`<p class="note">It is too low, as ${count(traffic.coordinators_left_out, "coordinator")} did not answer.</p>`}
    <ol class="bars">
      ${row("safezone", spent, "")}${row("Regular reports", push, "rival")}${row("Shipping records", raw, "rival")}
    </ol>
    <p class="note">
      ${plain(traffic.bytes_per_site_s, 3)} bytes per site per second. The other two are worked out, not measured:
      a report every ${plain(1 / push, 2)} s, or a message for each record in the window.
    </p>
  `;
}
