//! Chromium, driven through the few WebDriver calls that the tests need.

use std::process::{Command, Stdio};
use std::time::Duration;

use base64::prelude::*;
use safezone_lab::cluster::{Cluster, wait_until};
use serde_json::{Value, json};

pub const PATIENCE: Duration = Duration::from_secs(30);

/// A laptop's and a phone's.
pub const WIDTHS: [u32; 2] = [1200, 360];

/// WebDriver's codes for keys.
const BACKSPACE: &str = "\u{E003}";
pub const TAB: &str = "\u{E004}";
pub const ENTER: &str = "\u{E007}";
pub const LEFT: &str = "\u{E012}";

/// One tab. It ends with the cluster.
pub struct Browser {
    http: reqwest::Client,
    session: String,
}

impl Browser {
    pub async fn start(cluster: &mut Cluster) -> Self {
        let address = cluster.free_address().unwrap();
        let mut driver = Command::new("chromedriver");
        driver.arg(format!("--port={}", address.port())).env("TMPDIR", cluster.dir()).stdout(Stdio::null());
        #[expect(clippy::zombie_processes, reason = "the cluster's group kills it")]
        cluster.group().spawn(&mut driver).unwrap();

        let http = reqwest::Client::builder().no_proxy().timeout(2 * PATIENCE).build().unwrap();
        let answers = async || http.get(format!("http://{address}/status")).send().await.ok();
        wait_until("chromedriver answers", PATIENCE, answers).await.unwrap();

        let mut args = vec!["--headless", "--no-proxy-server", "--disable-dev-shm-usage"];
        // Chromium's sandbox does not run as root.
        args.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        // A secured fleet has an authority of its own, which on-call's browser has been told to trust.
        let wanted = json!({"acceptInsecureCerts": true, "goog:chromeOptions": {"args": args}, "goog:loggingPrefs": {"browser": "ALL"}});
        let mut browser = Self { http, session: format!("http://{address}/session") };
        let opened = browser.command("", json!({"capabilities": {"alwaysMatch": wanted}})).await;
        browser.session += &format!("/{}", opened["sessionId"].as_str().unwrap());
        browser
    }

    async fn command(&self, path: &str, body: Value) -> Value {
        let answer = self.http.post(format!("{}{path}", self.session)).json(&body).send().await.unwrap();
        let (status, mut body) = (answer.status(), answer.json::<Value>().await.unwrap());
        assert!(status.is_success(), "{path}: {body}");
        body["value"].take()
    }

    pub async fn open(&self, url: &str) {
        self.command("/url", json!({"url": url})).await;
    }

    pub async fn evaluate(&self, expression: &str) -> Value {
        self.command("/execute/sync", json!({"script": format!("return {expression}"), "args": []})).await
    }

    /// What a person can read in the first element that matches.
    pub async fn text(&self, selector: &str) -> String {
        let text = self.evaluate(&format!("document.querySelector({selector:?})?.innerText ?? ''")).await;
        text.as_str().unwrap().to_owned()
    }

    /// Waits until the first element that matches shows these words.
    pub async fn sees(&self, selector: &str, words: &str) {
        let shows = async || self.text(selector).await.contains(words).then_some(());
        if let Err(error) = wait_until(&format!("{selector} shows {words:?}"), PATIENCE, shows).await {
            panic!("{error}\n{}\n{:#?}", self.text("body").await, self.errors().await);
        }
    }

    /// How many elements match.
    pub async fn count(&self, selector: &str) -> u64 {
        self.evaluate(&format!("document.querySelectorAll({selector:?}).length")).await.as_u64().unwrap()
    }

    /// Replaces the text of the first input that matches, a key at a time.
    pub async fn type_in(&self, selector: &str, text: &str) {
        self.evaluate(&format!("document.querySelector({selector:?}).select()")).await;
        self.press(BACKSPACE).await;
        for key in text.chars() {
            self.press(&key.to_string()).await;
        }
    }

    /// Waits for an element that matches, and clicks the first.
    pub async fn click(&self, selector: &str) {
        let click = format!("[document.querySelector({selector:?})].map(it => (it?.click(), !!it))[0]");
        let clicks = async || (self.evaluate(&click).await == true).then_some(());
        wait_until(&format!("there is a {selector}"), PATIENCE, clicks).await.unwrap();
    }

    /// Whether the first element that matches has a background that anyone would call red.
    pub async fn is_red(&self, selector: &str) -> bool {
        let colour = format!("getComputedStyle(document.querySelector({selector:?})).backgroundColor");
        self.evaluate(&format!(
            r"(([r, g, b]) => r > 150 && r > 1.5 * g && r > 1.5 * b)({colour}.match(/\d+/g))"
        ))
        .await
            == true
    }

    /// Whether the page needs no scrolling sideways.
    pub async fn fits(&self) -> bool {
        self.evaluate("document.documentElement.scrollWidth <= innerWidth").await == true
    }

    pub async fn press(&self, key: &str) {
        let strokes = ["keyDown", "keyUp"].map(|stroke| json!({"type": stroke, "value": key}));
        self.command("/actions", json!({"actions": [{"type": "key", "id": "keys", "actions": strokes}]}))
            .await;
    }

    /// Presses Tab until the focus is on an element that shows these words.
    pub async fn tab_to(&self, words: &str) {
        for _ in 0..20 {
            self.press(TAB).await;
            if self.text(":focus").await.contains(words) {
                return;
            }
        }
        panic!("the keyboard does not reach {words:?}");
    }

    /// Whether some element that matches is too narrow for its text, or for a name.
    pub async fn cuts_short(&self, selector: &str) -> bool {
        let all = format!("[...document.querySelectorAll({selector:?})]");
        self.evaluate(&format!("{all}.some(it => it.scrollWidth > it.clientWidth || it.clientWidth < 120)"))
            .await
            == true
    }

    /// Runs the command that the page offers in a shell.
    pub async fn paste_command(&self) {
        self.paste_command_in("main").await;
    }

    pub async fn paste_command_in(&self, selector: &str) {
        let pasted =
            self.text(&format!("{selector} .command")).await.replacen("safezone", crate::harness::BINARY, 1);
        let output = Command::new("sh").args(["-c", &pasted]).output().unwrap();
        assert!(!pasted.is_empty() && output.status.success(), "{pasted}: {output:?}");
    }

    /// Picks an option of the first list that matches.
    pub async fn choose(&self, selector: &str, value: &str) {
        let set = format!("(it.value = {value:?}, it.dispatchEvent(new Event('change')))");
        self.evaluate(&format!("((it) => {set})(document.querySelector({selector:?}))")).await;
    }

    /// Waits until exactly so many elements match.
    pub async fn counts(&self, selector: &str, count: u64) {
        let has = async || (self.count(selector).await == count).then_some(());
        if let Err(error) = wait_until(&format!("there are {count} of {selector}"), PATIENCE, has).await {
            panic!("{error}\n{}", self.text("body").await);
        }
    }

    /// Checks that the page fits a laptop and a phone, and has none of the method's words and no template. Saves its pictures.
    pub async fn reads_well(&self, name: &str) {
        let words =
            r"/\b(across|calm|cuts?|partial|lease|sums|keys?|ongoing|epoch|tick)\b|complete and well|\{\{/i";
        for width in WIDTHS.into_iter().rev() {
            self.set_width(width).await;
            let is_laid_out = async || self.fits().await.then_some(());
            let fits = wait_until(&format!("{name} fits in {width} pixels"), PATIENCE, is_laid_out).await;
            self.photograph(name).await;
            fits.unwrap();
            let found = self.evaluate(&format!("document.body.innerText.match({words})?.[0] ?? null")).await;
            assert_eq!(found, Value::Null, "{}", self.text("body").await);
        }
        assert_eq!(self.errors().await, [""; 0]);
    }

    pub async fn back(&self) {
        self.command("/back", json!({})).await;
    }

    /// Saves a picture of the whole page in the folder that `SCREENSHOTS` names, if it is set.
    pub async fn photograph(&self, name: &str) {
        let Ok(folder) = std::env::var("SCREENSHOTS") else { return };
        let (width, height) =
            (self.evaluate("innerWidth").await, self.evaluate("document.body.scrollHeight").await);
        let page = json!({"captureBeyondViewport": true, "clip": {"x": 0, "y": 0, "width": width, "height": height, "scale": 1}});
        let picture =
            self.command("/goog/cdp/execute", json!({"cmd": "Page.captureScreenshot", "params": page})).await;
        let picture = BASE64_STANDARD.decode(picture["data"].as_str().unwrap()).unwrap();
        std::fs::write(format!("{folder}/{name}-{width}.png"), picture).unwrap();
    }

    pub async fn become_a_phone(&self) {
        self.set_width(WIDTHS[1]).await;
    }

    pub async fn set_width(&self, width: u32) {
        let screen = json!({"width": width, "height": 740, "deviceScaleFactor": 1, "mobile": false});
        let command = json!({"cmd": "Emulation.setDeviceMetricsOverride", "params": screen});
        self.command("/goog/cdp/execute", command).await;
    }

    /// The console's exceptions and breaches of the content security policy. A 503 is neither.
    pub async fn errors(&self) -> Vec<String> {
        let log = self.command("/se/log", json!({"type": "browser"})).await;
        let is_error =
            |entry: &&Value| entry["level"] == "SEVERE" && !entry.to_string().contains("status of 503");
        log.as_array().unwrap().iter().filter(is_error).map(Value::to_string).collect()
    }
}
