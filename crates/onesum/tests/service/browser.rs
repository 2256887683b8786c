//! One tab of headless Chromium, driven through the DevTools protocol on a pipe.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{ChildStdout, Command, Stdio};

use onesum_testing::{find_program, wait_until};
use serde_json::{Value, json};

/// No host name resolves, so the browser can reach only loopback addresses.
const ARGUMENTS: [&str; 9] = [
    "--headless",
    "--remote-debugging-pipe",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-dev-shm-usage",
    "--disable-gpu",
    "--hide-scrollbars",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
];

pub struct Browser {
    process: std::process::Child,
    replies: BufReader<ChildStdout>,
    session_id: Option<Value>,
    call_count: u64,
    /// The uncaught exceptions and console errors so far.
    pub errors: Vec<Value>,
}

impl Browser {
    pub fn open(url: &str, profile_directory: &Path) -> Self {
        // Chromium reads the protocol from descriptor 3 and writes it to 4.
        let mut command = Command::new("sh");
        command
            .args([
                "-c",
                r#"exec "$0" "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1"#,
            ])
            .arg(find_program("chromium"))
            .args(ARGUMENTS)
            .arg(format!("--user-data-dir={}", profile_directory.display()))
            .env("HOME", profile_directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        // Chromium's sandbox does not support root.
        if rustix::process::geteuid().is_root() {
            command.arg("--no-sandbox");
        }
        let mut process = command.spawn().unwrap();
        let mut browser = Self {
            replies: BufReader::new(process.stdout.take().unwrap()),
            process,
            session_id: None,
            call_count: 0,
            errors: Vec::new(),
        };
        let target = browser.call_method("Target.createTarget", json!({"url": "about:blank"}));
        let parameters = json!({"targetId": target["targetId"], "flatten": true});
        let mut session = browser.call_method("Target.attachToTarget", parameters);
        browser.session_id = Some(session["sessionId"].take());
        browser.call_method("Runtime.enable", json!({}));
        browser.call_method("Log.enable", json!({}));
        browser.call_method("Page.navigate", json!({"url": url}));
        browser
    }

    pub fn call_method(&mut self, method: &str, parameters: Value) -> Value {
        loop {
            let mut reply = self.send_call(method, parameters.clone());
            // A click on a link replaces the page at some later time, and ends the call that is then running.
            if reply["error"]["message"] != "Inspected target navigated or closed" {
                assert!(reply["error"].is_null(), "{method}: {reply}");
                return reply["result"].take();
            }
        }
    }

    fn send_call(&mut self, method: &str, parameters: Value) -> Value {
        self.call_count += 1;
        let mut request = json!({"id": self.call_count, "method": method, "params": parameters});
        if let Some(session_id) = &self.session_id {
            request["sessionId"] = session_id.clone();
        }
        write!(self.process.stdin.as_ref().unwrap(), "{request}\0").unwrap();
        loop {
            let mut frame = Vec::new();
            self.replies.read_until(0, &mut frame).unwrap();
            assert_eq!(frame.pop(), Some(0), "the browser exited");
            let message: Value = serde_json::from_slice(&frame).unwrap();
            if message["id"] == self.call_count {
                return message;
            }
            if message["method"] == "Runtime.exceptionThrown"
                || message["params"]["entry"]["level"] == "error"
            {
                self.errors.push(message);
            }
        }
    }

    pub fn evaluate_script(&mut self, expression: &str) -> Value {
        let parameters = json!({"expression": expression, "returnByValue": true});
        self.call_method("Runtime.evaluate", parameters)["result"]["value"].take()
    }

    /// Waits until the rendered text of the element at `selector` contains `expected`.
    #[track_caller]
    pub fn wait_for_text(&mut self, selector: &str, expected: &str) {
        let expression = format!("document.querySelector({})?.innerText", json!(selector));
        wait_until(&format!("{selector} shows {expected:?}"), || {
            let text = self.evaluate_script(&expression);
            text.as_str().is_some_and(|text| text.contains(expected))
        });
    }
}

impl Drop for Browser {
    /// The end of its input makes Chromium close its child processes and exit.
    fn drop(&mut self) {
        drop(self.process.stdin.take());
        let _ = self.process.wait();
    }
}
