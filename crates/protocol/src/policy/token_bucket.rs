//! An allowance of messages that is earned over time, and can be saved only up to a bound.

/// Amounts are messages for each site.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct TokenBucket {
    balance: f64,
    depth: f64,
}

impl TokenBucket {
    pub const fn full(depth: f64) -> Self {
        Self { balance: depth, depth }
    }

    /// What is left. It is negative while the bucket is overdrawn.
    pub fn balance(self) -> f64 {
        self.balance
    }

    /// Whatever does not fit is lost.
    pub fn earn(&mut self, amount: f64) {
        self.balance = (self.balance + amount).min(self.depth);
    }

    /// This may overdraw it.
    pub fn spend(&mut self, amount: f64) {
        self.balance -= amount;
    }

    /// Brings the balance up to `level`, if it is lower.
    pub fn raise_to(&mut self, level: f64) {
        self.balance = self.balance.max(level);
    }

    pub fn forgive_debt(&mut self) {
        self.raise_to(0.0);
    }
}
