// Asking the fleet a question, and trying it as a rule. The sites are asked only at a click.

import { html, useEffect, useRef, useState } from "../vendor/preact-htm.js";
import { QUERY_PATIENCE_MS, post } from "../api.js";
import { Card, Notice } from "../parts.js";
import { useKept } from "../routes.js";
import { PreviewAnswer, QueryAnswer } from "./answers.js";
import { BLANK, formOf, queryOf } from "./form.js";

/** `#/query?rule=NAME` begins with the settings of that rule. */
export function QueryView({ rule }) {
  const [form, setForm] = useKept("query", rule ? formOf(rule) : BLANK);
  const [state, setState] = useState({});
  const latest = useRef();
  useEffect(() => () => (latest.current = null), []);

  const ask = async (isPreview) => {
    const [query, limit] = [queryOf(form), Number(form.limit)];
    const asking = isPreview ? post("preview", { query, limit }, QUERY_PATIENCE_MS) : post("query", query, QUERY_PATIENCE_MS);
    latest.current = asking;
    setState({ isAsking: true });
    const outcome = await asking.then(
      (answer) => ({ answer, query, limit, isPreview }),
      (error) => ({ problem: error.message }),
    );
    if (latest.current === asking) setState(outcome);
  };
  const submit = (isPreview) => (event) => {
    event.preventDefault();
    if (document.forms.query.reportValidity()) ask(isPreview);
  };
  const edit = (name, text) => {
    setForm({ ...form, [name]: text });
    // It speaks of "this limit", which the form no longer has.
    if (state.isPreview) setState({});
  };
  const bound = (name) => ({ name, value: form[name], onInput: (event) => edit(name, event.target.value) });
  const input = (name, label, more) => html`
    <label data-name=${name}>${label}<input ...${bound(name)} autocapitalize="off" autocomplete="off" spellcheck=${false} ...${more} /></label>
  `;
  return html`
    <h1>${rule ? `Try another limit for ${rule.name}` : "Ask the fleet"}</h1>
    <${Card} title="The question">
      <form name="query" class="question" onSubmit=${submit(false)}>
        ${input("value", "Value", { required: true, placeholder: "mean(status >= 500)" })}
        ${input("where", "Only records where", { placeholder: "origin == 'east'" })}
        ${input("sites", "Only sites where", { placeholder: "region == 'eu'" })}
        ${input("by", "For each", { placeholder: "customer, site.region" })}
        ${input("window", "Window", { placeholder: "5m" })}
        ${input("min_records", "Least records", { type: "number", min: 0 })}
        ${input("top", "Rows", { type: "number", min: 1, max: 1000 })}
        <label>First<select ...${bound("order")}><option value="highest">highest</option><option value="lowest">lowest</option></select></label>
        <button disabled=${state.isAsking}>Ask the sites</button>
      </form>
      <form class="question trial" onSubmit=${submit(true)}>
        ${input("limit", `As a rule that fires ${form.order === "lowest" ? "below" : "above"}`, { type: "number", step: "any", required: true })}
        <button disabled=${state.isAsking}>Try this limit</button>
        <p class="note">It changes nothing, and pages nobody.${rule?.table && ` Every group gets this limit, whatever the table ${rule.table.name} says.`}</p>
      </form>
    <//>
    <div class="answers" aria-live="polite">
      ${state.isAsking && html`<p class="empty">Asking the sites…</p>`}
      ${state.problem && html`<${Notice} look="UNKNOWN" title="No answer"><p>${state.problem}</p><//>`}
      ${state.answer && html`<${state.isPreview ? PreviewAnswer : QueryAnswer} ...${state} name=${rule ? `${rule.name}-tried` : "tried"} />`}
    </div>
  `;
}
