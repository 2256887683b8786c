//! The Rust side of `time_interfaces.py`, which describes the input and output lines:
//! `time_features DIRECTORY URL...`.

mod timing;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use onesum_client::{
    CheckInOptions, Client, DeviceFile, DeviceStore, SubmitOptions, Wait, prepare_upload,
    read_key_file, read_trust_file,
};
use onesum_tensors::{Model, ModelFile, Schema, parse_safetensors};
use timing::print_times;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, directory, urls @ ..] = &arguments[..] else {
        bail!("expected DIRECTORY URL...");
    };
    let directory = Path::new(directory);
    let urls = (urls.iter().map(|url| url.parse())).collect::<Result<_, _>>()?;
    let client = Client::new(read_trust_file(directory.join("trust.toml"))?, urls)?;
    let trainer_key = read_key_file(directory.join("authority/trainer.key"))?;
    let schema = Schema::from_json(&fs::read_to_string(directory.join("schema.json"))?)?;
    let noisy_schema =
        Schema::from_json(&fs::read_to_string(directory.join("noisy/schema.json"))?)?;
    let model = ModelFile::from_bytes(fs::read(directory.join("model.safetensors"))?)?;
    let update_file = fs::read(directory.join("update.safetensors"))?;
    let tensors = [parse_safetensors(&update_file)?[0].to_tensor()?];

    for line in std::io::stdin().lines() {
        let line = line?;
        let [feature, round, path] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else {
            bail!("expected FEATURE ROUND DEVICE_FILE");
        };
        let (round, device) = (round.parse()?, Arc::new(DeviceFile::open(path)?));
        let key = device.device().signing_key();
        let encode =
            |schema: &Schema| schema.encode(&tensors, 1, key, Model::Digest(model.digest()));
        let fetch_result = || client.fetch_result(round, None, Wait::UntilFinal);
        match feature {
            "check-in" => print_times(client.check_in(device, &CheckInOptions::default())).await?,
            "publish" => print_times(client.publish_model(round, &model, &trainer_key)).await?,
            "download" => print_times(client.fetch_model(round, model.digest())).await?,
            "encode" => print_times(async { encode(&schema) }).await?,
            "encode-noise" => print_times(async { encode(&noisy_schema) }).await?,
            "prepare" => {
                let open_round = client.fetch_open_round().await?;
                let (round, update) = (open_round.bind_model(model.digest())?, encode(&schema)?);
                print_times(async { prepare_upload(&*device, &round, &update.values) }).await?;
            }
            "submit" => {
                let update = encode(&schema)?.values;
                print_times(client.submit(device, update, &SubmitOptions::default())).await?;
            }
            "check" => print_times(client.check_round(round, None, Wait::UntilFinal)).await?,
            "verify" => print_times(fetch_result()).await?,
            "audit" => print_times(client.audit_round(round, None, Wait::UntilFinal)).await?,
            "decode" => {
                let sum = fetch_result().await?.sum.context("the round was aborted")?;
                print_times(async { schema.decode_for_model(sum.values(), None, model.digest()) })
                    .await?;
            }
            _ => bail!("unknown feature {feature}"),
        }
    }
    Ok(())
}
