//! Numbers as people type them into a spreadsheet.

/// Reads `0.05`, `5%`, `5e-2`, `0,05` and `1,000,000`. The error goes on from the cell, as in "is not a number".
pub fn read(cell: &str) -> Result<f64, &'static str> {
    let (number, is_percent) = (without_percent(cell), cell.ends_with('%'));
    let whole = number.split([',', '.']).next().unwrap_or(number);
    if let Some(space) = [' ', '\u{a0}', '\u{202f}'].into_iter().find(|space| has_thousands(whole, *space)) {
        return read(&cell.replacen(space, "", whole.matches(space).count()).replace(',', "."));
    }
    let plain;
    let number = if number.contains(',') {
        plain = without_commas(number)?;
        &plain
    } else {
        number
    };
    let value: f64 = number.parse().map_err(|_| NO_NUMBER)?;
    // Dividing would round a second time, and 1.1% would not be 0.011.
    let value = if is_percent { format!("{value}e-2").parse().map_err(|_| NO_NUMBER)? } else { value };
    if value.abs() < crate::table_use::NEVER { Ok(value) } else { Err(NO_NUMBER) }
}

const NO_NUMBER: &str = "is not a number; write one such as 0.05 or 5%, or leave the cell empty";
pub(super) const AMBIGUOUS: &str = "could have decimals or thousands; write it as 1500 or as 1.5";

fn without_percent(cell: &str) -> &str {
    cell.strip_suffix('%').map_or(cell, str::trim_end)
}

/// Whether a cell is like `1.500` or `1.500%`, which [`read`] takes to have decimals.
pub(super) fn may_have_dot_for_thousands(cell: &str) -> bool {
    has_thousands(without_percent(cell), '.') && read(cell).is_ok()
}

/// Whether a cell is a number whose decimals follow a comma, and not a list such as `80,8080`.
pub(super) fn has_decimal_comma(cell: &str) -> bool {
    let are_decimals =
        |(whole, rest): (&str, &str)| !rest.contains([',', '.']) && (whole.len() < 2 || rest.len() < 4);
    without_percent(cell).split_once(',').is_some_and(are_decimals) && read(cell).is_ok()
}

/// Whether two cells would be one number with a comma between them.
pub(super) fn are_halves(left: &str, right: &str) -> bool {
    !left.is_empty() && !right.is_empty() && read(&format!("{left},{right}")) != Err(NO_NUMBER)
}

/// Whether `separator` may stand between thousands in a whole number.
fn has_thousands(number: &str, separator: char) -> bool {
    let mut groups = number.trim_start_matches(['-', '+']).split(separator);
    let is_digits = |group: &str| group.bytes().all(|byte| byte.is_ascii_digit());
    number.contains(separator)
        && groups
            .next()
            .is_some_and(|it| (1..=3).contains(&it.len()) && is_digits(it) && !it.starts_with('0'))
        && groups.all(|group| group.len() == 3 && is_digits(group))
}

fn without_commas(number: &str) -> Result<String, &'static str> {
    let is_only_mark = number.matches([',', '.']).count() == 1;
    match (has_thousands(number.split('.').next().unwrap_or(number), ','), is_only_mark) {
        (true, true) => Err(AMBIGUOUS),
        (true, false) => Ok(number.replace(',', "")),
        (false, true) => Ok(number.replace(',', ".")),
        (false, false) => match number.split_once(',') {
            Some((whole, decimals)) if has_thousands(whole, '.') => {
                Ok(format!("{}.{decimals}", whole.replace('.', "")))
            }
            _ => Err(NO_NUMBER),
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_read_as_it_was_meant_or_not_at_all() {
        let good =
            [("5%", 0.05), ("1.1 %", 0.011), ("0,050", 0.05), ("2,5%", 0.025), ("5E-02", 0.05), ("-3", -3.0)];
        let grouped =
            [("1,000,000", 1e6), ("1,000.5", 1000.5), ("1.000,5", 1000.5), ("1\u{a0}000,500", 1000.5)];
        good.iter().chain(&grouped).for_each(|(cell, value)| assert_eq!(read(cell), Ok(*value), "{cell}"));
        assert_eq!(read("1,500"), Err(AMBIGUOUS));
        ["%", "five", "NaN", "inf", "1,2,3", "5%%", "1e99"]
            .iter()
            .for_each(|it| assert_eq!(read(it), Err(NO_NUMBER), "{it}"));
    }
}
