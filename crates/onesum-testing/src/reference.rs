//! Keeps the generated pages of the manual equal to what the code says.

use std::path::Path;

const UPDATE_VARIABLE: &str = "ONESUM_UPDATE_REFERENCE";
const MARKER: &str = "<!-- A test generates the rest of this page. -->\n";

/// Asserts that the page `name` of the manual's reference ends with `generated`. With
/// `ONESUM_UPDATE_REFERENCE` set, it writes that text instead.
#[track_caller]
pub fn check_reference_page(name: &str, generated: &str) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/reference");
    let page = std::fs::read_to_string(directory.join(name)).unwrap();
    let (introduction, _) = page.split_once(MARKER).expect("the page has the marker");
    let expected = format!("{introduction}{MARKER}\n{generated}");
    if std::env::var_os(UPDATE_VARIABLE).is_some() {
        return std::fs::write(directory.join(name), expected).unwrap();
    }
    assert!(
        page == expected,
        "{name} is out of date; run this test with {UPDATE_VARIABLE}=1"
    );
}

/// Formats one row of a Markdown table.
pub fn format_table_row(cells: &[&str]) -> String {
    let cells = cells
        .iter()
        .map(|cell| cell.replace('|', "\\|").replace('\n', " "));
    format!("| {} |\n", Vec::from_iter(cells).join(" | "))
}
