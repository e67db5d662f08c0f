//! The functions that an expression may call.

use crate::error::Mistake;
use crate::syntax::Call;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Function {
    Count,
    Sum,
    Rate,
    Mean,
    Ratio,
    Variance,
    StdDev,
    Covariance,
    Correlation,
    Slope,
    Cosine,
    Entropy,
    Herfindahl,
    Divergence,
    Quantile,
    Distinct,
    Sqrt,
    Log,
    Exp,
    Abs,
    Min,
    Max,
}

/// Each function with a number of arguments that it takes, and a call to show as an example.
const FUNCTIONS: [(Function, usize, &str); 23] = [
    (Function::Count, 0, "count()"),
    (Function::Sum, 1, "sum(x)"),
    (Function::Rate, 1, "rate(x)"),
    (Function::Rate, 0, "rate()"),
    (Function::Mean, 1, "mean(x)"),
    (Function::Ratio, 2, "ratio(x, y)"),
    (Function::Variance, 1, "variance(x)"),
    (Function::StdDev, 1, "stddev(x)"),
    (Function::Covariance, 2, "covariance(x, y)"),
    (Function::Correlation, 2, "correlation(x, y)"),
    (Function::Slope, 2, "slope(y, x)"),
    (Function::Cosine, 2, "cosine(x, y)"),
    (Function::Entropy, 1, "entropy(category)"),
    (Function::Herfindahl, 1, "herfindahl(category)"),
    (Function::Divergence, 2, "kl_divergence(category, {east: 60, west: 39, other: 1})"),
    (Function::Quantile, 3, "quantile(x, 0.99, [10, 50, 100, 500])"),
    (Function::Distinct, 1, "distinct(field)"),
    (Function::Sqrt, 1, "sqrt(a)"),
    (Function::Log, 1, "log(a)"),
    (Function::Exp, 1, "exp(a)"),
    (Function::Abs, 1, "abs(a)"),
    (Function::Min, 2, "min(a, b)"),
    (Function::Max, 2, "max(a, b)"),
];

/// What other tools call our functions.
const FOREIGN_NAMES: [(&str, &str); 15] = [
    ("avg", "mean"),
    ("increase", "sum"),
    ("irate", "rate"),
    ("histogram_quantile", "quantile"),
    ("std", "stddev"),
    ("concentration", "herfindahl"),
    ("kl", "kl_divergence"),
    ("divergence", "kl_divergence"),
    ("percentile", "quantile"),
    ("median", "quantile"),
    ("ln", "log"),
    ("cardinality", "distinct"),
    ("count_distinct", "distinct"),
    ("dc", "distinct"),
    ("uniq", "distinct"),
];

impl Function {
    /// The function that `call` names, which has been given the right number of arguments.
    pub fn of(call: &Call) -> Result<Self, Mistake> {
        let name_of = |example: &'static str| example.split('(').next().unwrap_or(example);
        let find = |name: &str| FUNCTIONS.iter().find(|(.., example)| name_of(example) == name);
        let fits = |(_, arity, example): &&(Self, usize, &'static str)| {
            name_of(example) == call.name && *arity == call.arguments.len()
        };
        let Some(&(function, arity, example)) = FUNCTIONS.iter().find(fits).or_else(|| find(call.name))
        else {
            let mut names: Vec<&str> = FUNCTIONS.iter().map(|(.., example)| name_of(example)).collect();
            names.dedup();
            let mut mistake = Mistake::unknown(&call.name_span, "function", call.name, names);
            let ours = FOREIGN_NAMES.iter().find(|(foreign, _)| *foreign == call.name);
            if let Some((.., example)) = ours.and_then(|(_, ours)| find(ours)) {
                mistake.help = Some(format!("did you mean `{example}`?"));
            }
            return Err(mistake);
        };
        if call.arguments.len() != arity {
            let plural = if arity == 1 { "" } else { "s" };
            let message =
                format!("`{}` takes {arity} argument{plural}, not {}", call.name, call.arguments.len());
            let help = match function {
                Self::Count => {
                    "write `count()`; to count only some records, write sum(x > 5) or use `where`".into()
                }
                _ => format!("write it like `{example}`"),
            };
            return Err(Mistake::new(&call.name_span, message, help));
        }
        Ok(function)
    }
}
