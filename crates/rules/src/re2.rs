//! RE2's regular expressions, spelt for the `regex` crate.
//!
//! The two dialects agree on nearly everything. This rewrites the few forms that the crate refuses or reads another way.

/// The characters of `\d`, `\s` and `\w`, which in RE2 are ASCII alone.
const CLASSES: [(char, &str); 3] = [('d', "0-9"), ('s', r"\t\n\f\r\x20"), ('w', "0-9A-Za-z_")];

/// An expression that matches just what `re2` does in RE2. Mistakes are left in it, for the crate to report.
pub(crate) fn translate(re2: &str) -> String {
    let mut text = Translation { rest: re2, out: String::new() };
    while let Some(letter) = text.next() {
        match letter {
            '\\' => text.escape(),
            '[' => text.class(),
            '{' if !starts_with_repeat(text.rest) => text.literal('{'),
            _ => text.out.push(letter),
        }
    }
    text.out
}

/// Whether a brace before this opens `{n}`, `{n,}` or `{n,m}`. Any other stands for itself.
fn starts_with_repeat(rest: &str) -> bool {
    let Some((inside, _)) = rest.split_once('}') else { return false };
    let (least, most) = inside.split_once(',').unwrap_or((inside, ""));
    !least.is_empty() && least.bytes().chain(most.bytes()).all(|byte| byte.is_ascii_digit())
}

struct Translation<'a> {
    rest: &'a str,
    out: String,
}

impl<'a> Translation<'a> {
    fn next(&mut self) -> Option<char> {
        let letter = self.rest.chars().next()?;
        self.rest = &self.rest[letter.len_utf8()..];
        Some(letter)
    }

    /// Copies `prefix`, if that comes next.
    fn copy(&mut self, prefix: &str) -> bool {
        let Some(rest) = self.rest.strip_prefix(prefix) else { return false };
        self.out.push_str(prefix);
        self.rest = rest;
        true
    }

    /// What comes before `end`, if that comes at all. Both are consumed.
    fn until(&mut self, end: &str) -> Option<&'a str> {
        let (before, rest) = self.rest.split_once(end)?;
        self.rest = rest;
        Some(before)
    }

    fn literal(&mut self, letter: char) {
        self.out += &regex::escape(letter.encode_utf8(&mut [0; 4]));
    }

    /// What follows a backslash.
    fn escape(&mut self) {
        let Some(letter) = self.next() else { return self.out.push('\\') };
        let class = CLASSES.iter().find(|(name, _)| name.eq_ignore_ascii_case(&letter));
        let spelt = match (letter, class) {
            ('a'..='z', Some((_, members))) => format!("[{members}]"),
            (_, Some((_, members))) => format!("[^{members}]"),
            ('b' | 'B', _) => format!(r"(?-u:\{letter})"),
            ('<' | '>', _) => letter.to_string(),
            ('Q', _) => regex::escape(self.until(r"\E").unwrap_or_else(|| std::mem::take(&mut self.rest))),
            ('0'..='7', _) if letter == '0' || self.rest.starts_with(|next: char| next.is_digit(8)) => {
                let digits = std::iter::once(letter).chain(self.rest.chars().take(2));
                let digits: Vec<u32> = digits.map_while(|digit| digit.to_digit(8)).collect();
                self.rest = &self.rest[digits.len() - 1..];
                format!(r"\x{{{:x}}}", digits.iter().fold(0, |code, digit| code * 8 + digit))
            }
            ('p' | 'P' | 'x' | 'u' | 'U', _) if self.rest.starts_with('{') => {
                let inside = self.until("}").map_or("", |braced| &braced[1..]);
                match (letter, inside.strip_prefix('^')) {
                    ('p', Some(name)) => format!(r"\P{{{name}}}"),
                    ('P', Some(name)) => format!(r"\p{{{name}}}"),
                    _ => format!(r"\{letter}{{{inside}}}"),
                }
            }
            _ => format!(r"\{letter}"),
        };
        self.out += &spelt;
    }

    /// What follows an opening bracket. In RE2 classes do not nest, and `&&`, `--` and `~~` are no operators.
    fn class(&mut self) {
        self.out.push('[');
        self.copy("^");
        while let Some(is_one_letter) = self.class_item() {
            if is_one_letter && !self.rest.starts_with("-]") && self.copy("-") {
                self.class_item();
            }
            if self.copy("]") {
                return;
            }
        }
    }

    /// True if the item is one letter, which may start a range.
    fn class_item(&mut self) -> Option<bool> {
        let rest = self.rest;
        let named = rest.strip_prefix("[:").and_then(|rest| rest.split_once(":]"));
        if let Some((name, _)) = named.filter(|(name, _)| !name.contains(']')) {
            self.copy(&rest[..name.len() + "[::]".len()]);
            return Some(false);
        }
        match self.next()? {
            '\\' => self.escape(),
            letter => self.literal(letter),
        }
        Some(!rest.strip_prefix('\\').is_some_and(|name| name.starts_with(|it| "dDsSwWpP".contains(it))))
    }
}

#[cfg(test)]
mod tests {
    use crate::pattern::{Pattern, WholeRegex};

    #[test]
    fn an_expression_means_what_it_does_in_re2() {
        for (re2, passes, fails) in [
            (r"\<NOSRV\>", "<NOSRV>", "NOSRV"),
            (r"/v/\w{11}", "/v/abcDEF1234_", "/v/abcDEF1234é"),
            (r"\d+\s\D", "12 é", "١٢ é"),
            (r"[^\W\d]+", "ab", "a1"),
            (r"[\w-.]+", "a-b.c", "a/b"),
            (r"a\b.", "aé", "ab"),
            (r"/users/{id}/x{2}y{,3}", "/users/{id}/xxy{,3}", "/users/{id}/xxy"),
            (r"\Qa.b*\Ec+\Q(", "a.b*cc(", "axbc("),
            (r"[[a]b]", "[b]", "b"),
            (r"[]a&&~~-]+", "]&~-", "b"),
            (r"[+--]", ",", "."),
            (r"[^[:digit:]x-z]", "a", "y"),
            (r"\101\0\x{42}", "A\0B", "101"),
            (r"\p{^Greek}\pL{12}", "aαααααααααααα", "ααααααααααααα"),
            (r"(?i)(?P<verb>get) \/.{1,1000}", "GET /\n", "GET /"),
        ] {
            let pattern =
                Pattern::Regex(WholeRegex::new(re2).unwrap_or_else(|error| panic!("{re2}: {error}")));
            assert_eq!([passes, fails].map(|text| pattern.matches(text)), [true, false], "{re2}");
        }
    }

    #[test]
    fn what_re2_refuses_is_refused() {
        for re2 in ["a)|(b", "[a", r"a\", r"(a)\1", "(?=a)", "[z-a]", r"\p{", "[]"] {
            assert!(WholeRegex::new(re2).is_err(), "{re2}");
        }
    }
}
