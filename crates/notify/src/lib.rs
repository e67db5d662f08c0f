//! Pages for Alertmanager and webhooks.
