//! The sites' input, together with the texts that it was made from, so that a plan can be saved.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use toml::Table;

use crate::scenario::{Options, Scenario, Traffic};

/// All that decides the traffic.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recipe {
    /// What is changed in the scenario: the fleet, the rate and the times.
    pub options: Options,
    /// The scenario, in the form of a scenario file.
    pub scenario: Table,
    /// The configuration that the scenario is aimed at, before its limits are placed.
    pub config: Table,
}

/// Traffic that remembers its recipe, and is saved as that.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Recipe", into = "Recipe")]
pub struct Input {
    recipe: Arc<Recipe>,
    traffic: Arc<Traffic>,
}

impl Input {
    /// Fits the text of a scenario, and of its configuration, to the options.
    pub fn new(scenario: &str, config: &str, options: &Options) -> anyhow::Result<Self> {
        Recipe { options: options.clone(), scenario: scenario.parse()?, config: config.parse()? }.try_into()
    }

    /// What it was made from.
    pub fn recipe(&self) -> &Recipe {
        &self.recipe
    }
}

impl TryFrom<Recipe> for Input {
    type Error = anyhow::Error;

    fn try_from(recipe: Recipe) -> anyhow::Result<Self> {
        let scenario = Scenario::from_text(&recipe.scenario.to_string(), &recipe.config.to_string())?;
        Ok(Self { traffic: scenario.plan(&recipe.options)?, recipe: Arc::new(recipe) })
    }
}

impl From<Input> for Recipe {
    fn from(input: Input) -> Self {
        Arc::unwrap_or_clone(input.recipe)
    }
}

impl Deref for Input {
    type Target = Arc<Traffic>;

    fn deref(&self) -> &Arc<Traffic> {
        &self.traffic
    }
}
