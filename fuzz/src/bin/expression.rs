//! A `value`, and on the next lines a `where`, a `by` and a `sites`, in a file that is otherwise right.

#![no_main]

const HEAD: &str = r#"
[fields]
c = { type = "category", values = ["a", "b"] }
s = { type = "string" }
x = { type = "number" }
y = { type = "number", decimals = 3 }

[[rule]]
name = "r"
above = 1
"#;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let setting = |(name, text)| match name {
        "by" => format!("by = {text}\n"),
        _ => format!("{name} = \"{text}\"\n"),
    };
    let settings: String = ["value", "where", "by", "sites"].into_iter().zip(text.lines()).map(setting).collect();
    safezone_fuzz::configure(&format!("{HEAD}{settings}"));
});
