//! Negative controls: two simplifications of the proof each let the aggregator confirm a guess of
//! the update, and the same calculation fails on the real proof.

use curve25519_dalek::Scalar;

use crate::harness::{CONTEXT, TestRound};
use crate::reference::*;

/// The aggregator's view of the value statement, and the rows `v` for a right and a wrong guess.
struct View {
    points: [Scalar; 2],
    /// `F(rho)` and `F(1 / rho)`, from the body and the reply.
    evaluations: [Vec<Scalar>; 2],
    guesses: [Vec<Scalar>; 2],
    /// `mu_0` and `mu_1`, which the aggregator does not have.
    masks: Vec<Scalar>,
}

fn create_view() -> View {
    let round = TestRound::new(7, 32, 65_535, None);
    let (model, upload) = (
        Model::new(&round.layout, &CONTEXT),
        round.prepare_honest(&[1; 7]),
    );
    let (matrix, points) = (
        model.sample_matrix(&upload.id, &upload.body[..32]),
        model.derive_points(&upload.id, &upload.body),
    );
    let shares = upload.body[96 + 3 * 960..].as_chunks().0[..512].iter();
    let shares: Vec<_> = shares
        .map(|bytes| Scalar::from(u64::from_le_bytes(*bytes)))
        .collect();
    let reply = round.query_enclave(&upload).unwrap().to_bytes();
    let reply: Vec<_> = reply[24..]
        .as_chunks()
        .0
        .iter()
        .map(|bytes| Scalar::from_bytes_mod_order(*bytes))
        .collect();
    View {
        points,
        evaluations: [0, 1].map(|index: usize| {
            add_scaled(
                &reply[256 * index..],
                &evaluate_rows(&shares, points[index]),
                points[index] * points[index],
            )
        }),
        guesses: [1, 2].map(|value| {
            append_gap_row(project_rows(&matrix, &[&[value; 7]]), model.thresholds[0])
                .into_iter()
                .map(convert_to_scalar)
                .collect()
        }),
        masks: sample_scalars("mask row", &upload.seed, 0, 512),
    }
}

fn add_scaled(left: &[Scalar], right: &[Scalar], factor: Scalar) -> Vec<Scalar> {
    left.iter()
        .zip(right)
        .map(|(left, right)| left + right * factor)
        .collect()
}

/// Returns, for each guess, the `mu_0` and `mu_1` that would explain the evaluations.
fn solve_masks(view: &View) -> [Vec<Scalar>; 2] {
    let [point, inverse] = view.points;
    view.guesses.each_ref().map(|guess| {
        let [left, right] = [0, 1].map(|index: usize| {
            let point = view.points[index];
            add_scaled(
                &view.evaluations[index],
                &evaluate_rows(guess, point),
                -point * point,
            )
        });
        let second = add_scaled(
            &[Scalar::ZERO; 256],
            &add_scaled(&left, &right, -Scalar::ONE),
            (point - inverse).invert(),
        );
        [add_scaled(&left, &second, -point), second].concat()
    })
}

#[test]
fn one_mask_row_would_distinguish_two_updates() {
    let confirm_guesses =
        |view: &View| solve_masks(view).map(|masks| masks[256..] == [Scalar::ZERO; 256]);
    let mut view = create_view();
    assert_eq!(confirm_guesses(&view), [false, false]);
    for (evaluation, point) in view.evaluations.iter_mut().zip(view.points) {
        *evaluation = add_scaled(evaluation, &view.masks[256..], -point);
    }
    assert_eq!(confirm_guesses(&view), [true, false]);
}

#[test]
fn revealed_mask_norm_would_distinguish_two_updates() {
    let view = create_view();
    let revealed = multiply_rows(&view.masks, &view.masks);
    assert_eq!(
        solve_masks(&view).map(|masks| multiply_rows(&masks, &masks) == revealed),
        [true, false]
    );
}
