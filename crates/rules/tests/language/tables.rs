//! Tables, and the limits that rules take from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::prelude::*;
use safezone_rules::table::{Limits, Table, Tables};
use safezone_rules::{GroupKey, Rule, RuleSet, template};

const TIERS: &str = r#"above = { column = "Error limit", default = 0.05 }
recover_at = { column = "back", default = 0.04 }"#;

fn parse(settings: &str) -> Result<Rule, String> {
    let source = format!(
        "[fields]\nbad = {{ type = 'number' }}\ncustomer = {{ type = 'string' }}\n\
         [[rule]]\nname = 'r'\nvalue = 'mean(bad)'\n{settings}"
    );
    RuleSet::parse(&source).map(|set| set.rules()[0].clone()).map_err(|error| error.to_string())
}

fn rule(settings: &str) -> Rule {
    parse(&format!("by = ['customer']\ntable = 't'\n{settings}")).unwrap()
}

fn limits(rule: &Rule, table: Table) -> Limits {
    Limits::new(Arc::new(rule.clone()), &Tables::default().with("t", Some(table)).unwrap())
}

/// The limit and the `recover_at` that a key is judged by.
fn numbers(limits: &Limits, key: &[&str]) -> (Option<f64>, Option<f64>) {
    let own = limits.of(&GroupKey::new(key)).unwrap_or(limits.rule().own_limit());
    (own.threshold(), own.recover_at)
}

#[test]
fn a_file_means_the_same_however_a_spreadsheet_saves_it() {
    let rule = rule(TIERS);
    for file in [
        "customer,error_limit,back,owner\nacme,0.01,,\"a, b\"\nbig,0.1,0.08,c\nplain,,,d",
        "\u{feff}Customer;Error Limit;BACK;Owner;;\r\n\r\nacme; 1% ;;a, b;;\r\n;;;\r\nbig;0,1;8 %;c\r\nplain;;;d\r\n",
        "customer, error_limit, back, owner\n \"acme\" , 1%, , \"a, b\"\nbig,10%,8%,c,\nplain,,,d",
        "sep=;\ncustomer;error_limit;back;owner\nplain;;;d\n\"big\";1E-01;0.08;c\nacme;1.0%;;a, b\n",
        "\n\ncustomer\terror_limit\tback\towner\racme\t.01\t\ta, b\rbig\t10%\t0.08\tc\rplain\t\t\td",
    ] {
        let table = Table::from_csv(file.as_bytes(), &[&rule]).unwrap();
        assert_eq!(table.cells(table.row("acme").unwrap())["owner"], "a, b");
        assert_eq!(Table::from_csv(&table.to_csv(), &[&rule]).as_ref(), Ok(&table));
        let limits = limits(&rule, table);
        let found = ["acme", "big", "plain", "unlisted"].map(|key| numbers(&limits, &[key]));
        let usual = (Some(0.05), Some(0.04));
        assert_eq!(found, [(Some(0.01), None), (Some(0.1), Some(0.08)), usual, usual], "{file:?}");
    }
}

#[test]
fn a_mistake_in_a_file_names_its_line() {
    let head = "customer,error_limit,back\r\n\r\na,1%\r\n\"two\nlines\",2%\r\n";
    for (file, error) in [
        (format!("{head}a,3%"), "line 6: the key \"a\" is on line 3 too"),
        (format!("{head}\r\nb,five"), "line 7: \"five\" in `error_limit` is not a number"),
        (format!("{head}b,\"1,500\""), "line 6: \"1,500\" in `error_limit` could have decimals or thousands"),
        (format!("{head}b,0.1,0.2"), "line 6: the rule r would fire above 0.1, so it cannot recover at 0.2"),
        (format!("{head}b,0,1,0"), "line 6: the row has more cells than the header"),
        (format!("{head},0.1"), "line 6: the row has no key"),
        (format!("{head}\"b,0.1\nc,0.2\n"), "line 6: a quote is never closed"),
        ("customer;error_limit;back\na;1.500".into(), "line 2: \"1.500\" in `error_limit` could have"),
        ("name,error_limit,back".into(), "line 1: the first column is the key, and is called `name`"),
        ("customer,error_limt,back".into(), "line 1: the rule r reads the column `error_limit`"),
        ("customer,back,Back".into(), "line 1: two columns are called `back`"),
        ("\n".into(), "the file is empty"),
    ] {
        let found = Table::from_csv(file.as_bytes(), &[&rule(TIERS)]).unwrap_err();
        assert!(found.starts_with(error), "{found}");
    }
    assert!(
        Table::from_csv(b"customer\na\nb\xe9", &[]).unwrap_err().starts_with("line 3: this is not UTF-8")
    );
}

#[test]
fn what_could_be_read_in_two_ways_is_refused_before_any_rule_reads_it() {
    let same_key = format!("k,most\n{}", "acme,1000000\n".repeat(30_000));
    for (file, error) in [
        ("k;most\na;1.500", "line 2: \"1.500\" in `most` could have"),
        ("k;most\na;1.500 %", "line 2: \"1.500 %\" in `most` could have"),
        ("k\tmost\na\t1.500\nb\t0,5", "line 2: \"1.500\" in `most` could have"),
        ("k,most\na,\"0,5\"\nb,1.500", "line 3: \"1.500\" in `most` could have"),
        ("k,most,owner\na,1,x\nb,0,05,", "line 3: the row has more cells"),
        ("k,most,owner,,\nb,1,500,,,", "line 2: the row has more cells"),
        ("k,most,owner\na,1,\"x\nb,2,y\nc,3,\"z\n", "line 2: a quote is not closed"),
        ("k,most,owner\na,1,\"x\nb,2,y\nc,3,z\"\n", "line 2: a quote is closed only on a later line"),
        ("k,most\n\"a,1\nb\",2\n", "line 2: a quote is closed only on a later line"),
        ("k,most\na,\"1\"5", "line 2: a quote is not closed"),
        (&same_key, "line 3: the key \"acme\" is on line 2 too"),
    ] {
        let found = Table::from_csv(file.as_bytes(), &[]).unwrap_err();
        assert!(found.starts_with(error), "{found}");
    }
}

#[test]
fn a_row_with_another_delimiter_than_its_files_is_refused() {
    for file in ["k;most;owner\na,1%,x", "k,most\na\t1", "k,most,owner\na;0,5%;x", "k\tmost\na;1"] {
        let found = Table::from_csv(file.as_bytes(), &[]).map(drop).unwrap_err();
        assert!(found.starts_with("line 2: the row has too few cells"), "{found}");
    }
    for file in ["k;most\nAcme, Inc", "k;most\na,b;", "k;most\n\"a,b\"", "k,most\na;b,1", "k\na;b"] {
        let table = Table::from_csv(file.as_bytes(), &[]).unwrap();
        assert!(Table::from_csv(&table.to_csv(), &[]).is_ok(), "{file}");
    }
}

#[test]
fn a_row_that_no_key_can_match_is_refused() {
    let source = "fields.tier = { type = 'category', values = ['gold', 'free'] }\n[[rule]]\nname = 'r'\nvalue = 'count()'\n\
                  by = ['tier']\ntable = 't'\nabove = { column = 'most' }";
    let set = RuleSet::parse(source).unwrap();
    let read = |key: &str| Table::from_csv(format!("tier,most\n{key},1").as_bytes(), &[&set.rules()[0]]);
    assert!(read("gold").is_ok() && read("other").is_ok());
    assert!(read("Gold").unwrap_err().contains("is not among them"));
    assert!(read(&"x".repeat(4000)).unwrap_err().contains("max_key_bytes"));

    let stored = Table::from_csv(b"tier,most\ntrial,1", &[]).unwrap();
    assert!(Table::from_csv_replacing(Some(&stored), &stored.to_csv(), &[&set.rules()[0]]).is_ok());
    let warning = Tables::default().with("t", Some(stored)).unwrap().check(&set.rules()[0]);
    assert!(warning.unwrap().unwrap().contains("is not among them"));
}

#[test]
fn a_note_of_two_lines_and_a_list_of_ports_leave_no_doubt() {
    for file in ["k,note\na,\"Ring Ann\nor Bob, at night\"\n", "k,slo,ports\na,99.999%,\"80,8080\"\n"] {
        assert_eq!(Table::from_csv(file.as_bytes(), &[]).unwrap().row_count(), 1);
    }
}

proptest! {
    #[test]
    fn any_table_is_read_from_its_own_file_as_it_was(rows in prop::collection::vec(("[a-c](\n[a-c])?", "0,5|1\\.500|[1x,;\" \n\r]{0,9}"), 0..6)) {
        let mut table = Table::from_csv(b"k,note", &[]).unwrap();
        for (key, cell) in rows {
            table = table.with_row(&key, Some(&[("note".into(), cell)].into())).unwrap();
        }
        prop_assert_eq!(Table::from_csv(&table.to_csv(), &[]), Ok(table));
    }
}

#[test]
fn with_no_default_only_a_key_with_a_limit_has_one() {
    let rule = rule("below = { column = 'least' }");
    let limits = limits(&rule, Table::from_csv(b"customer,least\na,3\nb,", &[&rule]).unwrap());
    assert_eq!(["a", "b", "c"].map(|key| numbers(&limits, &[key]).0), [Some(3.0), None, None]);
    assert!(!rule.condition.limit.is_across(-1e18));
}

#[test]
fn a_row_is_for_every_key_that_has_its_value() {
    let rule = parse(&format!("by = ['bad', 'customer']\ntable = 't'\n{TIERS}")).unwrap();
    let limits = limits(&rule, Table::from_csv(b"customer,error_limit,back\na,1%", &[&rule]).unwrap());
    assert_eq!(
        [["0", "a"], ["1", "a"], ["0", "b"]].map(|key| numbers(&limits, &key).0),
        [0.01, 0.01, 0.05].map(Some)
    );
    assert!(rule.condition.limit.is_across(0.0), "no floor may prove a key, as its limit may be any");
}

#[test]
fn a_wait_is_about_its_keys_own_limit() {
    let (tiers, fixed) = (rule(TIERS), rule("above = 0.01"));
    assert_eq!(tiers.judged_by(fixed.own_limit()).wait_fingerprints, fixed.wait_fingerprints);
    assert_ne!(tiers.wait_fingerprints, fixed.wait_fingerprints);
}

#[test]
fn a_cell_is_text_in_a_template() {
    let rule = rule("above = 1\nlabels = { team = '{{ $row.Owner | toUpper }}{{ $row.absent }}' }");
    let table = Table::from_csv(b"customer,owner\na,{{ $value }}", &[&rule]).unwrap();
    let tables = Tables::default().with("t", Some(table)).unwrap();
    let team =
        |key| template::fill(&rule.labels["team"], &BTreeMap::new(), &tables.cells_for(&rule, [key]), None);
    assert_eq!([team("a"), team("b")], ["{{ $VALUE }}", ""]);
    assert!(tables.check(&rule).unwrap().unwrap().contains("no column absent"));
}

#[test]
fn a_column_needs_a_table_and_a_table_needs_keys() {
    for (settings, error) in [
        ("by = ['customer']\nabove = { column = 'x' }", "a column is of a table"),
        ("by = ['customer']\nabove = 1\nannotations = { a = '{{ $row.x }}' }", "`$row` is of a table"),
        ("by = ['site.region']\ntable = 't'\nabove = 1", "has no such field"),
        ("by = ['customer']\ntable = 't'\nabove = { colum = 'x' }", "did you mean `column`"),
        ("by = ['customer']\ntable = 'a/b'\nabove = 1", "cannot name a table"),
    ] {
        let found = parse(settings).unwrap_err();
        assert!(found.contains(error), "{found}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20))]

    /// The rows are wide, so the table outgrows its shards on the way.
    #[test]
    fn edits_of_rows_add_up_and_each_changes_only_its_key(edits in prop::collection::vec((0..200u8, prop::option::weighted(0.9, 1..8u8)), 300)) {
        let rule = rule(TIERS);
        let (mut table, mut model) = (Table::from_csv(b"customer,error_limit,back", &[]).unwrap(), BTreeMap::new());
        for (key, percent) in edits {
            let (key, own) = (key.to_string(), percent.filter(|it| *it != 5));
            let cells = percent.map(|it| [("error_limit".into(), format!("{it}%")), ("note".into(), "x".repeat(3000))].into());
            let next = table.with_row(&key, cells.as_ref()).unwrap();
            let (old, new) = (limits(&rule, table), limits(&rule, next.clone()));
            let is_changed = model.insert(key.clone(), own).flatten() != own;
            let key = GroupKey::new([key]);
            prop_assert_eq!(Vec::from_iter(new.changes_since(Some(&old)).flatten()), Vec::from_iter(is_changed.then(|| (key.clone(), new.of(&key)))));
            table = next;
        }
        prop_assert!(table.shards().len() > 1);
        let limits = limits(&rule, table);
        prop_assert_eq!(limits.changes_since(None).flatten().count(), model.values().flatten().count());
        for (key, own) in model {
            prop_assert_eq!(numbers(&limits, &[&key]).0, Some(f64::from(own.unwrap_or(5)) / 100.0));
        }
    }
}
