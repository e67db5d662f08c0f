//! Links, HTTP serving and credentials, shared by sites and coordinators.
