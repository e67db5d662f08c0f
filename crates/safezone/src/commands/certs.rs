//! `safezone certs`.

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use safezone_net::Permit;
use safezone_net::authority::{Authority, Kind};
use safezone_rules::namespace::check_name;

/// Issue, renew and revoke the nodes' credentials
#[derive(clap::Args)]
pub struct Args {
    /// The authority's directory. Keep it off the nodes: whoever can read it can pose as any of them
    #[arg(long, global = true, default_value = "pki", env = "SAFEZONE_PKI")]
    dir: PathBuf,
    /// Print the nodes concerned as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a new authority, with a read token, an admin token, and a token for the sites' metrics
    Init,
    /// Make a directory of credentials for each of some nodes. One that has them already is left as it is
    Issue {
        /// What the nodes are
        kind: Kind,
        /// Their names, as they will be given to --name
        #[arg(required = true)]
        names: Vec<String>,
        /// A host name or address that clients reach the node by. {name} stands for the node's name
        #[arg(long)]
        host: Vec<String>,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Give nodes new keys and certificates. The old ones stay good until they end
    Renew {
        /// The nodes
        #[arg(required_unless_present = "all", conflicts_with = "all")]
        names: Vec<String>,
        /// Every node
        #[arg(long)]
        all: bool,
        /// A further host name or address for the certificate, such as that of a pair's other member
        #[arg(long)]
        host: Vec<String>,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Revoke every certificate that some nodes were ever given
    Revoke {
        /// The nodes
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Make a token that can read, and can change only one namespace, one table, or maintenance
    Token {
        #[command(flatten)]
        limit: Limit,
        /// Who gets it, if there are to be several such tokens. The list of edits shows this
        #[arg(long, value_name = "NAME")]
        holder: Option<String>,
    },
    /// Show the nodes, and when their certificates end
    List,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Limit {
    /// It may apply this namespace's rules
    #[arg(long, value_name = "NAME")]
    namespace: Option<String>,
    /// It may replace this table, and edit its rows
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
    /// It may begin and end sites' maintenance
    #[arg(long)]
    maintenance: bool,
}

#[derive(clap::Args)]
struct Lifetime {
    /// How long the certificates are good for
    #[arg(long, default_value_t = 365)]
    days: u16,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let open = if matches!(args.action, Action::Init) { Authority::init } else { Authority::open };
    let mut authority = open(&args.dir)?;
    let everyone: Vec<String> = authority.holders().keys().cloned().collect();
    let dir = args.dir.display();
    let concerned = match args.action {
        Action::Init => {
            eprintln!(
                "Made {dir}, with read.token, admin.token and metrics.token. Next: safezone certs issue --help"
            );
            Vec::new()
        }
        Action::Issue { kind, names, host, lifetime } => {
            let new = authority.issue(kind, &names, &host, lifetime.days)?;
            match names.iter().filter(|name| !new.contains(name)).count() {
                0 => eprintln!("Copy each directory to its node."),
                old => {
                    eprintln!("Left as they were: {old}. New, to be copied to their nodes: {}.", new.len())
                }
            }
            Vec::from_iter(names.into_iter().filter(|name| new.contains(name)))
        }
        Action::Renew { names, all, host, lifetime } => {
            let names = if all { everyone } else { names };
            authority.add_hosts(&names, &host)?;
            authority.renew(&names, lifetime.days)?;
            eprintln!("Copy each directory over its node's. No restart is needed.");
            names
        }
        Action::Revoke { names } => {
            authority.revoke(&names)?;
            eprintln!(
                "Revoked. It takes effect on each node that {dir}/revoked.pem is copied to: coordinators first."
            );
            Vec::new()
        }
        Action::Token { limit: Limit { namespace, table, .. }, holder } => {
            for (what, name) in [("namespace", &namespace), ("table", &table), ("holder", &holder)] {
                name.iter().try_for_each(|name| check_name(what, name)).map_err(anyhow::Error::msg)?;
            }
            let permit = namespace.map(Permit::Namespace).or(table.map(Permit::Table));
            let file = authority.add_token(&permit.unwrap_or(Permit::Maintenance), holder.as_deref())?;
            eprintln!(
                "Made {}. It works at each node once that is renewed: safezone certs renew",
                file.display()
            );
            Vec::new()
        }
        Action::List => everyone,
    };
    show(&authority, &concerned, args.json);
    Ok(())
}

fn show(authority: &Authority, names: &[String], json: bool) {
    let nodes = names.iter().map(|name| {
        let holder = &authority.holders()[name];
        let expires =
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(holder.expires_unix_s));
        (name, holder, authority.node_dir(name), expires.to_string())
    });
    if json {
        let nodes = nodes.map(|(name, holder, dir, expires)| {
            serde_json::json!({"name": name, "kind": holder.kind, "hosts": holder.hosts, "dir": dir, "expires": expires})
        });
        println!("{}", nodes.collect::<serde_json::Value>());
    } else {
        nodes.for_each(|(_, holder, dir, expires)| {
            println!("{}  until {expires}  {}", dir.display(), holder.hosts.join(" "));
        });
    }
}
