//! The file format of a replay's state: its Borsh encoding, and a digest whose context names the layout.

use borsh::BorshDeserialize;
use onesum_protocol::{Digest, ModelDigest};

use crate::archive::{Event, Step};
use crate::replay::State;
use crate::reshape::{ReshapeDigests, ReshapeState};
use crate::rounding_error::Residuals;

/// A new layout of the state needs a new context.
const CONTEXT: &str = "onesum v5 training checkpoint";
const VERSION_2_CONTEXT: &str = "onesum v2 training checkpoint";

/// The digests of the initial schema and of the initial model, which a checkpoint's digest covers.
pub(crate) type Origin = (Digest, ModelDigest);

pub(crate) fn encode_checkpoint(state: &State, origin: Origin) -> Vec<u8> {
    let mut bytes = borsh::to_vec(state).expect("no weight is NaN");
    bytes.extend(hash_state(CONTEXT, origin, Digest::hash_bytes(&bytes)).0);
    bytes
}

/// Returns `None` unless `checkpoint` is intact and is of the lineage with `origin` and `steps`.
pub(crate) fn decode_checkpoint(
    checkpoint: &[u8],
    origin: Origin,
    steps: &[Step],
) -> Option<State> {
    let (bytes, digest) = checkpoint.split_last_chunk()?;
    let state_digest = Digest::hash_bytes(bytes);
    let has_context = |context| hash_state(context, origin, state_digest).0 == *digest;
    if has_context(CONTEXT) {
        State::try_from_slice(bytes).ok()
    } else if has_context(VERSION_2_CONTEXT) {
        convert_version_2(State::try_from_slice(bytes).ok()?, steps)
    } else {
        None
    }
}

fn hash_state(context: &'static str, origin: Origin, state_digest: Digest) -> Digest {
    Digest::hash_in_context(context, &(origin, state_digest))
}

/// Version 2 had only the latest pending reshape, and no residuals.
fn convert_version_2(state: State<Option<ReshapeDigests>, ()>, steps: &[Step]) -> Option<State> {
    let events = steps
        .get(..state.step_count)?
        .iter()
        .map(|step| &step.event);
    let mut latest_events = events
        .rev()
        .take_while(|event| !matches!(event, Event::Sum { .. }));
    Some(State {
        reshapes: ReshapeState {
            pending: Vec::from_iter(state.reshapes),
            retained: Vec::new(),
            is_after_gap: latest_events.any(|event| matches!(event, Event::Gap { .. })),
        },
        step_count: state.step_count,
        sum_count: state.sum_count,
        next_round: state.next_round,
        optimizer: state.optimizer,
        settings: state.settings,
        publication: state.publication,
        clip_norm: state.clip_norm,
        schema_digest: state.schema_digest,
        model_digests: state.model_digests,
        weights: state.weights,
        residuals: Residuals::default(),
    })
}
