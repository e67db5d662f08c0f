// What a rule watches, as its file says it.

import { html } from "../vendor/preact-htm.js";
import { duration, plain } from "../format.js";
import { Fact, ShadowMark, Tags } from "../parts.js";

/** A text with a template in it is worded for one page, and would make no sense here. */
const withoutTemplates = (texts) => Object.fromEntries(Object.entries(texts).filter(([, text]) => text && !text.includes("{{")));

export const summaryOf = (rule) => withoutTemplates(rule.annotations).summary;

export function Formula({ rule }) {
  const clause = (word, text) => text && html` ${word} <code>${text}</code>`;
  return html`
    <code>${rule.expression}</code>${clause("by", rule.by.join(", "))}${clause("where", rule.where)}
    ${clause("at sites with", rule.sites)}
  `;
}

export function Definition({ rule }) {
  const { summary, ...others } = withoutTemplates(rule.annotations);
  return html`
    <p>
      <${Formula} rule=${rule} /> over ${duration(rule.window_ms)}${summary && ` · Its page says “${summary}”`}
      ${rule.shadow && html`<${ShadowMark} />`}<${Tags} tags=${withoutTemplates(rule.labels)} /><${Tags} tags=${others} />
    </p>
  `;
}

export function Fires({ rule: { name, condition, for_ms, recover_at, keep_firing_for_ms, min_records } }) {
  const terms = [
    for_ms > 0 ? `for ${duration(for_ms)}` : "at once",
    min_records > 1 && `needs ${plain(min_records)} records`,
    recover_at !== null && `recovers at ${plain(recover_at, 6)}`,
    keep_firing_for_ms > 0 && `keeps firing for ${duration(keep_firing_for_ms)}`,
  ];
  const note = html`${terms.filter(Boolean).join("; ")} · <a href="#/query?${new URLSearchParams({ rule: name })}">Try another limit</a>`;
  return html`<${Fact} name="Fires" note=${note}>${condition}<//>`;
}
