//! The Rust side of `compare_with_rust.py`: `time_rust_client TRUST_FILE UPDATE_FILE URL...`.
//!
//! Each input line is `OPERATION DEVICE_FILE`, and each output line has that operation's wall and
//! CPU seconds. `verify` checks the result of the first round, which has the device.

mod timing;

use std::sync::Arc;

use anyhow::{Context, bail};
use onesum_client::{
    Client, DeviceFile, DeviceStore, SubmitOptions, Wait, npy, prepare_upload, read_trust_file,
};
use onesum_protocol::RoundNumber;
use timing::print_times;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, trust_path, update_path, urls @ ..] = &arguments[..] else {
        bail!("expected TRUST_FILE UPDATE_FILE URL...");
    };
    let urls = urls
        .iter()
        .map(|url| url.parse())
        .collect::<Result<_, _>>()?;
    let client = Client::new(read_trust_file(trust_path)?, urls)?;
    let task = &client.trust().task;
    let update: Arc<[i32]> = npy::read_update(update_path.as_ref(), task)?.into();
    let open_round = client.fetch_open_round().await?;

    for line in std::io::stdin().lines() {
        let line = line?;
        let (operation, path) = line
            .split_once(' ')
            .context("expected OPERATION DEVICE_FILE")?;
        let device = Arc::new(DeviceFile::open(path)?);
        let receipt = client
            .fetch_receipt(RoundNumber::FIRST, device.device().id())
            .await?;
        match operation {
            "prepare" => {
                print_times(async { prepare_upload(&*device, &open_round.round, &update) }).await?
            }
            "submit" => {
                print_times(client.submit(device, Arc::clone(&update), &SubmitOptions::default()))
                    .await?
            }
            "verify" => {
                print_times(client.fetch_result(
                    RoundNumber::FIRST,
                    receipt.as_ref(),
                    Wait::UntilFinal,
                ))
                .await?
            }
            _ => bail!("the operation is {operation}; expected prepare, submit or verify"),
        }
    }
    Ok(())
}
