//! What it costs to judge a cut, to derive a zone and to check a drift: `cargo bench -p safezone-zones`.

use std::fmt;

use divan::{Bencher, black_box};
use safezone_zones::Binary::{Add, Div, Mul, Sub};
use safezone_zones::Unary::{Log, Pow, Sqrt};
use safezone_zones::{Condition, Expr, Limit, Statistic};

const TERMS: usize = 30;

fn main() {
    divan::main();
}

struct Case {
    name: &'static str,
    condition: Condition,
    reference: Vec<i128>,
}

impl fmt::Display for Case {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.name)
    }
}

fn total(term: impl Fn(usize) -> Expr) -> Expr {
    (1..TERMS).fold(term(0), |total, index| total.binary(Add, term(index)))
}

fn cases() -> Vec<Case> {
    let counts: Vec<i128> = (1..=TERMS as i128).map(|rank| 10_000_000_019 / rank).collect();
    let means = [&[counts.iter().sum()][..], &counts].concat();
    let moments = [1, 100, 50, 20_000, 5_000, 7_000].map(|mean| mean * 70_000_000_001);
    let case = |name, statistic, limit, reference: &[i128]| Case {
        name,
        condition: Condition { statistic, limit, min_records: 1 },
        reference: reference.to_vec(),
    };
    let expression = |formula| Statistic::Expression { decimals: vec![0; TERMS], formula };
    let p_log_p = |term| Expr::Mean(term).binary(Mul, Expr::Mean(term).unary(Log));
    let norm = total(|term| Expr::Mean(term).unary(Pow(2.0))).unary(Sqrt);
    let dense = total(|term| {
        let next = Expr::Mean((term + 1) % TERMS);
        Expr::Mean(term).binary(Sub, next.clone()).binary(Mul, next.unary(Sqrt))
    });
    vec![
        case(
            "entropy of 30, kept above",
            Statistic::Entropy { categories: TERMS },
            Limit::Below(1.2),
            &counts,
        ),
        case(
            "entropy of 30, kept below",
            Statistic::Entropy { categories: TERMS },
            Limit::Above(4.8),
            &counts,
        ),
        case(
            "divergence of 200, near 0",
            Statistic::Divergence { mix: vec![1.0; 200] },
            Limit::Above(0.1),
            &(0..200).map(|index| 120_000 + index * 37 % 701).collect::<Vec<_>>(),
        ),
        case("correlation", Statistic::Correlation, Limit::Above(0.6), &moments),
        case("sum of 30 p log p", expression(total(p_log_p)), Limit::Above(-1.0), &means),
        case("30 products over a norm", expression(dense.binary(Div, norm)), Limit::Above(9.0), &means),
    ]
}

#[divan::bench(args = cases())]
fn judge(case: &Case) -> impl Sized + use<> {
    case.condition.judge(black_box(&case.reference))
}

#[divan::bench(args = cases())]
fn derive(case: &Case) -> impl Sized + use<> {
    case.condition.zone(black_box(&case.reference)).expect("a zone")
}

#[divan::bench(args = cases(), sample_size = 1000)]
fn margin(bencher: Bencher, case: &Case) {
    let zone = case.condition.zone(&case.reference).expect("a zone");
    let drift: Vec<i128> =
        case.reference.iter().zip(0..).map(|(sum, dim)| sum / 80_000 * (dim % 3 - 1)).collect();
    bencher.bench(|| zone.margin(black_box(1.0 / 1024.0), black_box(&drift)));
}
