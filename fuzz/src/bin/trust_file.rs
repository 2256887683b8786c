//! A trust file of any version. One that parses is unchanged by formatting and parsing it again.

#![no_main]

use onesum_fuzz::vectors::list_trust_files;
use onesum_protocol::{Trust, compute_max_result_size};

onesum_fuzz::define_target!(list_trust_files().map(Vec::from), check_input);

fn check_input(input: &[u8]) {
    match Trust::from_toml(&String::from_utf8_lossy(input)) {
        Ok(trust) => {
            let task = &trust.task;
            assert!(compute_max_result_size(task) > 0 && task.layout().dimension() > 0);
            assert_eq!(Trust::from_toml(&trust.to_toml()), Ok(trust));
        }
        Err(error) => assert!(error.to_string().starts_with("the trust file ")),
    }
}
