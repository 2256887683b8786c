//! Which rounds the privacy report counts, and how far apart.

use onesum_training::compute_run_privacy;

use super::*;

#[test]
fn a_round_that_has_a_model_and_no_step_is_unlisted() {
    let run = Run::with_sums(ADAM, 1);
    let directory = run.directory.path().join("published");
    fs::create_dir(&directory).unwrap();
    let digest = run.training.model().digest();
    for name in [
        format!("1-{digest}"),
        format!("4-{digest}"),
        "partial".into(),
    ] {
        fs::write(directory.join(name), "").unwrap();
    }
    let report = compute_run_privacy(run.directory.path(), None, 0.0).unwrap();
    // Round 1 has no member list.
    assert_eq!(report.unlisted_rounds, [1, 2, 3, 4].map(RoundNumber));
}

fn train_listed_round(run: &mut Run) {
    let (outcome, sum) = run.publish_round(&run.training.model().clone());
    let name = format!("rounds/{}.members", outcome.round());
    fs::write(run.directory.path().join(name), &run.last_member_list).unwrap();
    run.record_outcome(outcome, Some(&sum)).unwrap();
}

#[test]
fn a_gap_adds_no_separation() {
    let mut run = Run::new(ADAM);
    train_listed_round(&mut run);
    run.record_recovery();
    run.abort_round();
    train_listed_round(&mut run);
    let report = compute_run_privacy(run.directory.path(), None, 0.0).unwrap();
    assert_eq!((report.round_count, report.min_separation), (2, Some(2)));
}

#[test]
fn recorded_rounds_that_a_recovery_lacks_keep_their_separation() {
    let mut run = Run::new(ADAM);
    train_listed_round(&mut run);
    (0..2).for_each(|_| run.abort_round());
    train_listed_round(&mut run);
    // The recovery's backup has no outcome.
    run.last_outcome = None;
    run.record_recovery();
    (0..3).for_each(|_| run.abort_round());
    train_listed_round(&mut run);
    let report = compute_run_privacy(run.directory.path(), None, 0.0).unwrap();
    assert_eq!((report.round_count, report.min_separation), (3, Some(3)));
}
