//! The paths and headers that a store server and its clients share.

use http::HeaderMap;

use super::BackendError;
use crate::{LabelCondition, LabelMismatch, ParseError, VolumeLabel};

pub(super) const BLOBS_PATH: &str = "/v2/blobs";
pub(super) const RANGES_PATH: &str = "/v2/ranges";
pub(super) const LIST_PATH: &str = "/v2/list";
pub(super) const LABEL_PATH: &str = "/v2/label";
/// In a request, the label that the volume must have.
pub(super) const VOLUME_HEADER: &str = "onesum-volume";
/// In a response, the kind of an error that the client must tell from an outage. A bare status may
/// come from a wrong URL, and says nothing about the volume.
pub(super) const ERROR_HEADER: &str = "onesum-error";

const UNLABELLED: &str = "unlabelled";
const EMPTY: &str = "empty";

pub(super) fn format_label(label: Option<VolumeLabel>) -> String {
    label.map_or_else(|| UNLABELLED.into(), |label| label.to_string())
}

pub(super) fn parse_label(text: &str) -> Result<Option<VolumeLabel>, ParseError> {
    (text != UNLABELLED).then(|| text.parse()).transpose()
}

pub(super) fn format_condition(condition: LabelCondition) -> String {
    match condition {
        LabelCondition::Empty => EMPTY.into(),
        LabelCondition::Labelled(label) => format_label(Some(label)),
        LabelCondition::Unlabelled => format_label(None),
    }
}

pub(super) fn parse_condition(text: &str) -> Result<LabelCondition, ParseError> {
    Ok(match text {
        EMPTY => LabelCondition::Empty,
        _ => parse_label(text)?.map_or(LabelCondition::Unlabelled, LabelCondition::Labelled),
    })
}

/// Returns the value of [`ERROR_HEADER`] for `error`, if it has one.
pub(super) fn format_error(error: &BackendError) -> Option<String> {
    Some(match error {
        BackendError::Missing => "missing".into(),
        BackendError::NotEmpty(entry) => format!("not-empty {}", hex::encode(entry)),
        BackendError::WrongLabel(mismatch) => match mismatch {
            LabelMismatch::Unlabelled => UNLABELLED.into(),
            LabelMismatch::OtherCluster(found) => format!("other-cluster {found}"),
            LabelMismatch::OtherVolume(found) => format!("other-volume {found}"),
            LabelMismatch::Corrupt => "corrupt-label".into(),
        },
        _ => return None,
    })
}

/// Reverses [`format_error`].
pub(super) fn parse_error(headers: &HeaderMap) -> Option<BackendError> {
    let text = headers.get(ERROR_HEADER)?.to_str().ok()?;
    Some(match text.split_once(' ').unwrap_or((text, "")) {
        ("missing", _) => BackendError::Missing,
        ("not-empty", entry) => {
            BackendError::NotEmpty(String::from_utf8(hex::decode(entry).ok()?).ok()?)
        }
        (UNLABELLED, _) => LabelMismatch::Unlabelled.into(),
        ("other-cluster", found) => LabelMismatch::OtherCluster(found.parse().ok()?).into(),
        ("other-volume", found) => LabelMismatch::OtherVolume(found.parse().ok()?).into(),
        ("corrupt-label", _) => LabelMismatch::Corrupt.into(),
        _ => return None,
    })
}
