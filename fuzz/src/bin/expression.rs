//! A `value`, and on the next line a `where`, in a file that is otherwise right.

#![no_main]

const HEAD: &str = r#"
[fields]
c = { type = "category", values = ["a", "b"] }
x = { type = "number" }
y = { type = "number", decimals = 3 }

[[rule]]
name = "r"
above = 1
"#;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let setting = |(name, text)| format!("{name} = \"{text}\"\n");
    let settings: String = ["value", "where"].into_iter().zip(text.lines()).map(setting).collect();
    safezone_fuzz::configure(&format!("{HEAD}{settings}"));
});
