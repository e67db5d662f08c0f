// Why the value is what it is: the window, split by the fields that on-call picks. The sites are asked only at a click.

import { html, useEffect, useRef, useState } from "../vendor/preact-htm.js";
import { QUERY_PATIENCE_MS, post, useAnswer } from "../api.js";
import { count, number, plain, printable } from "../format.js";
import { Absent, Card, Command, joined, quoted } from "../parts.js";
import { Covers, LeftOut } from "../query/answers.js";
import { useKept } from "../routes.js";
import { rulePath } from "../rules.js";

/** The rows of a first answer, and the most that may be asked for. */
const [FIRST_ROWS, ROWS_MAX] = [10, 1000];

export function ExplainCard({ rule, group }) {
  const path = `${rulePath(rule.name)}/explain`;
  const choices = useAnswer(path);
  const [picked, setPicked] = useKept("explainBy", null);
  const [state, setState] = useState({});
  const latest = useRef();
  useEffect(() => () => (latest.current = null), []);
  if (!choices.data) return html`<${Card} title="Why"><${Absent} problem=${choices.problem} /><//>`;

  const names = choices.data.names.filter((name) => !(name in (group ?? {})));
  const by = (picked ?? choices.data.explain_by).filter((name) => names.includes(name));
  const toggle = (name) => setPicked(by.includes(name) ? by.filter((it) => it !== name) : [...by, name]);
  const ask = async (event, top = FIRST_ROWS) => {
    event.preventDefault();
    const asking = (latest.current = post(path, { group, by, top }, QUERY_PATIENCE_MS));
    setState({ isAsking: true });
    const outcome = await asking.then(
      (data) => ({ data }),
      (error) => ({ problem: error.message }),
    );
    if (latest.current === asking) setState(outcome);
  };
  const choice = (name) => html`
    <label><input type="checkbox" value=${name} checked=${by.includes(name)} onChange=${() => toggle(name)} />${name}</label>
  `;
  return html`
    <${Card} title="Why">
      <form class="split" onSubmit=${ask}>
        <fieldset><legend>Split the records by</legend>${names.map(choice)}</fieldset>
        <button disabled=${by.length === 0 || state.isAsking}>${state.isAsking ? "Asking the sites…" : "Ask the sites"}</button>
      </form>
      ${state.problem && html`<${Absent} problem=${state.problem} />`}
      ${state.data && html`<${Explanation} answer=${state.data} rule=${rule} onMore=${(event) => ask(event, Math.min(10 * state.data.rows.length, ROWS_MAX))} />`}
    <//>
  `;
}

function Explanation({ answer, rule, onMore }) {
  const { rows, by } = answer;
  const value = (it) => (it === null ? "—" : number(it, rule.limit));
  const cell = (values) => (name) =>
    html`<span><small>${name}</small> <bdi>${values[name] === null ? html`<i>none</i>` : printable(values[name])}</bdi></span>`;
  const row = ({ values, records, value: own, value_without: without, pushes_across: pushes }) => html`
    <tr>
      <th scope="row">${joined(by.map(cell(values)), " ")}</th>
      <td>${plain(records)}</td>
      <td>${pushes ? html`<b class="across">${value(own)}</b>` : value(own)}</td>
      <td>${value(without)}</td>
    </tr>
  `;
  const unlisted = answer.records - rows.reduce((records, it) => records + it.records, 0);
  const words = ["explain", rule.name, ...Object.entries(answer.group).map((it) => it.join("=")), "--by", by.join(","), ...(rows.length > FIRST_ROWS ? ["--top", `${rows.length}`] : [])];
  return html`
    <${LeftOut} answer=${answer} />
    <table class="explained">
      <thead><tr><th></th><th>Records</th><th>Value</th><th>Without them</th></tr></thead>
      <tbody>${rows.map(row)}</tbody>
      <tfoot><tr><th scope="row">All</th><td>${plain(answer.records)}</td><td>${value(answer.value)}</td><td></td></tr></tfoot>
    </table>
    ${
      unlisted > 0 &&
      html`
      <p class="more">
        <span>There are more rows than these ${plain(rows.length)}, with ${count(unlisted, "record")}.</span>
        ${rows.length < ROWS_MAX && html`<button onClick=${onMore}>Show more</button>`}
      </p>
    `
    }
    <${Covers} answer=${answer}>
      The rows that do most to take the value past its limit come first.
      ${!answer.proved && ` Each row is exact, but ${answer.proved_rows} of them are proved to be the top ones, and no more.`}
    <//>
    <p class="note"><${Command} words=${words.map(quoted).join(" ")} /></p>
  `;
}
