"""Rules with groups, `sites`, `for`, `keep_firing_for` and `recover_at`, and the requests that they are about."""

import itertools
import json
from dataclasses import dataclass, replace
from fractions import Fraction

from record import PROMISE_MS, now_ms

REGIONS = ["eu", "us", "asia"]
# acme is most of the traffic, and fails with its region. The others fail by themselves.
# "corner" uses one site, "nightly" comes and goes, and "tiny" always fails, but is near `min_records`.
CUSTOMERS = ["acme", "globex", 'in"itech ü', "corner", "nightly", "tiny"]
# These have no error and are never across, so they must never be mentioned.
CALM_CUSTOMERS = [f"calm-{number}" for number in range(300)]
MIN_RECORDS = 20
MAX_AGE_S = 60
FORGET_AFTER_MS = 3_600_000

# Well back, well across, between the two limits, and right at each.
BACK, ACROSS = [0, 0.02], [0.6, 0.9]
ERROR_RATES = [*BACK, *ACROSS, 0.19, 0.25, 0.125]


@dataclass(frozen=True)
class Rule:
    value: str = "mean(status >= 500)"
    side: str = "above"
    limit: float = 0.25
    recover_at: float = None
    for_s: int = 0
    keep_s: int = 0
    by: tuple = ()
    region: str = None
    customers: tuple = None
    min_records: int = MIN_RECORDS

    def toml(self):
        settings = {
            "value": self.value,
            self.side: self.limit,
            "recover_at": self.recover_at,
            "for": f"{self.for_s}s" if self.for_s else None,
            "keep_firing_for": f"{self.keep_s}s" if self.keep_s else None,
            "by": self.by or None,
            "sites": self.region and f"region == '{self.region}'",
            "where": self.customers and f"customer in {list(self.customers)}",
            "min_records": self.min_records,
        }
        return "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items() if value is not None)

    def value_of(self, requests, errors):
        if requests < self.min_records:
            return None
        return {"count()": requests, "sum(status >= 500)": errors}.get(self.value, Fraction(errors, requests or 1))

    def groups(self):
        """The groups that can cross, each as a tuple of pairs. A rule without `by` has the empty one."""
        values = {"customer": self.customers or CUSTOMERS, "site.region": [self.region] if self.region else REGIONS}
        return [tuple(sorted(zip(self.by, each))) for each in itertools.product(*(values[name] for name in self.by))]


def is_beyond(rule, value, is_firing=False):
    """Beyond the limit, or beyond `recover_at` for an alert that fires."""
    limit = Fraction(str(rule.recover_at if is_firing and rule.recover_at is not None else rule.limit))
    return value is not None and (Fraction(value) > limit if rule.side == "above" else Fraction(value) < limit)


def deadline_ms(rule, lease_ms, fires):
    """How long the value must stay on one side before that side's status is owed."""
    judging_ms = 2 * lease_ms if rule.for_s * 1000 >= lease_ms else PROMISE_MS
    return (rule.for_s if fires else rule.keep_s) * 1000 + judging_ms


def rules(lease_s, words):
    """Every shape with every option, less those whose names have none of the words."""
    shapes = {
        "fleet": Rule(),
        "keyed": Rule(by=("customer",)),
        "regional": Rule(by=("site.region",)),
        "eu": Rule(region="eu"),
        "eu-keyed": Rule(region="eu", by=("customer",)),
        "regional-keyed": Rule(by=("customer", "site.region")),
    }
    options = {
        "bare": {},
        "recover": dict(recover_at=0.125),
        "brief": dict(for_s=2),
        "keep": dict(keep_s=2),
        "slow": dict(for_s=lease_s + 5),
        "slow-damped": dict(for_s=lease_s, keep_s=4, recover_at=0.125),
    }
    every = {f"{shape}-{option}": replace(shapes[shape], **options[option]) for shape, option in itertools.product(shapes, options)}
    every["keyed-sum-bare"] = Rule("sum(status >= 500)", limit=200, by=("customer",), min_records=0)
    every["keyed-silence-bare"] = Rule("count()", "below", 10, by=("customer",), customers=("acme", "nightly"), min_records=0)
    return {name: rule for name, rule in every.items() if any(word in name for word in words.split())}


def regions_of(sites):
    """The last site has no label, so it counts for no region."""
    return dict(zip(sites[:-1], itertools.cycle(REGIONS)))


class Traffic:
    """Each region and customer holds an error rate for a while, and then draws another."""

    def __init__(self, random, lease_s, late_by_s):
        self.random, self.late_by_s, self.longest_s = random, late_by_s, 3 * lease_s + 20
        self.rates, self.nightly_until_ms = {}, now_ms() + 15_000

    def hold(self, names, choices):
        held = (self.random.choice(choices), now_ms() + self.random.uniform(1, self.longest_s) * 1000)
        self.rates |= dict.fromkeys(names, held)

    def rate(self, name):
        if self.rates.get(name, (0, 0))[1] < now_ms():
            self.hold(REGIONS if name in REGIONS and self.random.random() < 0.5 else [name], ERROR_RATES)
        return self.rates[name][0]

    def upset(self):
        """Sends one customer or region to the other side, so that it crosses during the fault that is about to begin."""
        name = self.random.choice(REGIONS + CUSTOMERS[1:4])
        self.hold([name], BACK if self.rate(name) > 0.25 else ACROSS)

    def make_batch(self, region, is_corner):
        """A body with its headers, and what the record needs to know of it."""
        draw = self.random.random
        is_night = (now_ms() - self.nightly_until_ms) % 37_000 > 18_000
        sizes = [60, 6, 3, 20 * is_corner, 3 * is_night, int(draw() < 0.1)]
        rates = [self.rate(region or REGIONS[0]), *map(self.rate, CUSTOMERS[1:-1]), 1]
        counts = {name: [size, sum(draw() < rate for _ in range(size))] for name, size, rate in zip(CUSTOMERS, sizes, rates) if size}
        counts |= {name: [1, 0] for name in self.random.sample(CALM_CUSTOMERS, 3)}
        written = now_ms() // 1000 * 1000
        lines = [line(name, 503) * errors + line(name, 200) * (size - errors) for name, (size, errors) in counts.items()]
        # Either of these would make globex fire if it were counted.
        late, unreadable = (30 * (draw() < 0.2) for _ in range(2))
        lines += [line("globex", 503, self.late_by_s) * late, line("globex", "oops") * unreadable]
        facts = dict(records=sum(size for size, _ in counts.values()) + unreadable, late=late, unreadable=unreadable, requests=counts, written=written)
        return ("".join(lines).encode(), {"Content-Type": "application/x-ndjson"}), facts


def line(customer, status, age_s=0):
    return json.dumps({"customer": customer, "status": status, "time": int(now_ms() / 1000 - age_s)}) + "\n"
