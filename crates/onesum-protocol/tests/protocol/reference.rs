//! Generates the manual's page of error codes from their documentation.

use onesum_protocol::api::{ErrorCode, Problem};
use onesum_testing::{check_reference_page, format_table_row};
use strum::{EnumMessage, VariantArray};

#[test]
fn the_reference_has_every_error_code() {
    let mut page = "| Code | Status | Retry | Meaning |\n|---|---|---|---|\n".to_owned();
    for &code in ErrorCode::VARIANTS
        .iter()
        .filter(|&&code| code != ErrorCode::Unknown)
    {
        let (name, problem): (&str, _) = (code.into(), Problem::new(code, ""));
        let meaning = code.get_documentation().unwrap().replace(['[', ']'], "");
        let retry = if problem.retry { "yes" } else { "no" };
        page += &format_table_row(&[
            &format!("`{name}`"),
            &problem.status.to_string(),
            retry,
            &meaning,
        ]);
    }
    check_reference_page("errors.md", &page);
}
