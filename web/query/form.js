// What the page's form holds, and the same as a call, a command and a rule.

/** Each is the text of one input. */
export const BLANK = { value: "", where: "", sites: "", by: "", window: "", min_records: "", top: "10", order: "highest", limit: "" };

/** The form that asks what a running rule does. */
export const formOf = (rule) => ({
  ...BLANK,
  value: rule.expression,
  where: rule.where ?? "",
  sites: rule.sites ?? "",
  by: rule.by.join(", "),
  window: [[3_600_000, "h"], [60_000, "m"], [1000, "s"], [1, "ms"]]
    .filter(([ms]) => rule.window_ms % ms === 0)
    .map(([ms, unit]) => `${rule.window_ms / ms}${unit}`)[0],
  min_records: rule.min_records > 1 ? `${rule.min_records}` : "",
  order: rule.above === null ? "lowest" : "highest",
  limit: Number.isNaN(rule.limit) ? "" : `${rule.limit}`,
});

/** The body of `POST /v1/query`, without what is left blank. */
export function queryOf(form) {
  const text = (name) => form[name].trim() || undefined;
  const whole = (name) => text(name) && Number(form[name]);
  return {
    value: form.value.trim(),
    where: text("where"),
    sites: text("sites"),
    by: form.by.split(/[\s,]+/).filter(Boolean),
    window: text("window"),
    min_records: whole("min_records"),
    top: whole("top"),
    order: form.order,
  };
}

/** The words of the command that asks the same. */
export function wordsOf({ value, where, sites, by, window, min_records, top, order }) {
  const flags = Object.entries({ where, sites, by: by.join(","), window, "min-records": min_records, top });
  const given = flags.filter(([, text]) => text).map(([name, text]) => `--${name}=${text}`);
  return ["query", value, ...given, ...(order === "lowest" ? ["--lowest"] : [])];
}

/** A shadow rule with these settings. JSON's strings, numbers and lists are TOML's too. */
export function ruleOf({ value, where, sites, by, window, min_records, order }, limit, name) {
  const side = order === "lowest" ? "below" : "above";
  const settings = { name, value, where, sites, by: by.length > 0 ? by : undefined, window, min_records, [side]: limit, shadow: true };
  const lines = Object.entries(settings).filter(([, it]) => it !== undefined);
  return ["[[rule]]", ...lines.map(([key, it]) => `${key} = ${JSON.stringify(it)}`)].join("\n");
}
