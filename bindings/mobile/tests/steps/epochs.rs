//! Rollbacks and recoveries, as a phone with the first trust file sees them.

use onesum_mobile::{AbortReason, HttpReply, HttpRequest, OnesumError, Step, UploadStatus};
use onesum_protocol::api::{CurrentRound, ErrorCode, encode_base64};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Document, Hashable, MemberList, Outcome, ROUNDS_PER_RECOVERY, RoundNumber, Witness,
};

use crate::support::{
    ROUND, announce_round, build_first_outcome, build_reply, expect_request, get_entry,
};
use crate::{App, assert_error, build_problem, generate_update};

const RECOVERED_ROUND: RoundNumber = RoundNumber(ROUNDS_PER_RECOVERY + 1);

/// Aggregators at one point of a task's history. They take no upload.
struct Service {
    fixture: Fixture,
    open_round: RoundNumber,
    outcomes: Vec<Outcome>,
    encoded_chain: Vec<u8>,
    requests: Vec<HttpRequest>,
    witnesses: Vec<Witness>,
    /// A request whose URL contains both texts gets this error.
    refusals: Vec<([String; 2], ErrorCode)>,
}

impl Service {
    fn new(fixture: &Fixture, open_round: RoundNumber, outcomes: &[Outcome]) -> Self {
        Self {
            fixture: fixture.clone(),
            open_round,
            outcomes: outcomes.into(),
            encoded_chain: fixture.trust.task.to_chain().to_bytes(),
            requests: Vec::new(),
            witnesses: Vec::new(),
            refusals: Vec::new(),
        }
    }

    /// The service after a recovery whose gap starts at [`ROUND`].
    fn recover(fixture: &Fixture) -> Self {
        let first = build_first_outcome(fixture);
        Self::new(&fixture.recover(Some(&first), 1), RECOVERED_ROUND, &[first])
    }

    fn run_transfer(&mut self, app: &App, mut step: Step) -> Result<Step, OnesumError> {
        while let Step::Send { request } = step {
            assert_ne!(request.method, "PUT");
            step = app.reply(&request, self.serve_request(&request))?;
            self.requests.push(request);
        }
        Ok(step)
    }

    fn find_round(&mut self, app: &App) -> Result<u64, OnesumError> {
        match self.run_transfer(app, app.launch().find_round())? {
            Step::RoundFound { round } => Ok(round.get_number()),
            step => panic!("expected a round, got {step:?}"),
        }
    }

    fn download_result(&mut self, app: &App, round: RoundNumber) -> Result<Step, OnesumError> {
        self.run_transfer(app, app.launch().download_result(round.0, false)?)
    }

    fn serve_request(&mut self, request: &HttpRequest) -> HttpReply {
        let is_match = |texts: &[String; 2]| texts.iter().all(|text| request.url.contains(text));
        if let Some(&(_, code)) = self.refusals.iter().find(|(texts, _)| is_match(texts)) {
            return build_problem(code);
        }
        let base_path = self.fixture.trust.build_base_path().unwrap();
        let path = request.url.split_once(&base_path).unwrap().1;
        match path.split(['/', '?']).collect::<Vec<_>>()[1..] {
            ["epochs"] => build_reply(200, self.encoded_chain.clone()),
            ["witness"] => {
                assert_eq!(request.method, "POST");
                let body = std::fs::read(request.body_path.as_ref().unwrap()).unwrap();
                self.witnesses.push(Witness::from_bytes(&body).unwrap());
                build_reply(204, [])
            }
            ["rounds", "current"] => {
                let current = announce_round(&self.fixture, self.open_round);
                let current = CurrentRound {
                    last_outcome: (self.outcomes.last())
                        .map(|&outcome| encode_base64(&self.fixture.certify(outcome))),
                    ..serde_json::from_slice(&current).unwrap()
                };
                build_reply(200, serde_json::to_vec(&current).unwrap())
            }
            ["rounds", round, ..] => {
                let round: RoundNumber = round.parse().unwrap();
                match (self.outcomes.iter()).find(|outcome| outcome.round() == round) {
                    Some(&outcome) => build_reply(200, self.fixture.certify(outcome).to_bytes()),
                    None if round == self.open_round => build_problem(ErrorCode::NoReceipt),
                    None => build_problem(ErrorCode::RoundInGap),
                }
            }
            _ => build_problem(ErrorCode::NotFound),
        }
    }
}

#[test]
fn a_reverted_service_gets_the_witness_and_no_round() {
    for has_downloaded_result in [false, true] {
        let app = App::create_unenrolled();
        let first = build_first_outcome(&app.fixture);
        let mut service = Service::new(&app.fixture, ROUND, &[first]);
        match has_downloaded_result {
            true => drop(service.download_result(&app, RoundNumber::FIRST).unwrap()),
            false => assert_eq!(service.find_round(&app), Ok(ROUND.0)),
        }

        let mut reverted = Service::new(&app.fixture, RoundNumber::FIRST, &[]);
        assert_error!(
            reverted.find_round(&app),
            Rollback,
            "round 1 already has an outcome"
        );
        assert_eq!(reverted.witnesses.len(), app.config.urls.len());
        assert_eq!(
            reverted.witnesses[0].outcome,
            Some(app.fixture.certify(first))
        );
        assert_eq!(service.find_round(&app), Ok(ROUND.0));
        assert!(service.witnesses.is_empty());
    }
}

#[test]
fn a_round_that_was_found_earlier_takes_no_update_once_it_has_ended() {
    let app = App::create();
    let (round, update) = (app.find_round(RoundNumber::FIRST), generate_update(1));
    let outcomes = [build_first_outcome(&app.fixture)];
    let mut service = Service::new(&app.fixture, ROUND, &outcomes);
    let Ok(Step::RoundFound { round: next_round }) =
        service.run_transfer(&app, app.launch().find_round())
    else {
        panic!("expected a round");
    };
    let values = bytemuck::cast_slice(&update);
    assert_error!(
        app.launch().prepare_integers(&round, values, None, None),
        Rollback
    );
    app.save_upload(
        app.launch()
            .prepare_integers(&next_round, values, None, None),
    );
}

#[test]
fn a_stored_upload_is_not_resumed_in_a_round_that_has_ended() {
    let app = App::create();
    app.prepare(RoundNumber::FIRST, &generate_update(1))
        .unwrap();
    let outcomes = [build_first_outcome(&app.fixture)];
    Service::new(&app.fixture, ROUND, &outcomes)
        .find_round(&app)
        .unwrap();

    let mut reverted = Service::new(&app.fixture, RoundNumber::FIRST, &[]);
    let step = app.launch().resume_upload(1).unwrap();
    assert_error!(reverted.run_transfer(&app, step), Rollback);
    assert_eq!(reverted.witnesses.len(), app.config.urls.len());
    assert_eq!(
        app.launch().list_uploads().unwrap()[0].status,
        UploadStatus::Pending
    );
}

#[test]
fn a_phone_follows_a_recovery_and_never_goes_back() {
    let app = App::create();
    let mut recovered = Service::recover(&app.fixture);
    let Ok(Step::RoundFound { round }) = recovered.run_transfer(&app, app.launch().find_round())
    else {
        panic!("expected a round");
    };
    let update = generate_update(1);
    let upload = expect_request(app.launch().prepare_integers(
        &round,
        bytemuck::cast_slice(&update),
        None,
        None,
    ));
    let receipt = recovered
        .fixture
        .sign_receipt(RECOVERED_ROUND, &get_entry(&upload));
    assert!(matches!(
        app.reply(&upload, build_reply(200, receipt.to_bytes())),
        Ok(Step::Saved { .. })
    ));
    assert_eq!(recovered.find_round(&app), Ok(RECOVERED_ROUND.0));
    assert_eq!(
        recovered.requests.len(),
        4,
        "only the first search fetches the epochs"
    );

    let fork = app.fixture.recover(None, 1);
    for (fixture, open_round) in [(&app.fixture, ROUND), (&fork, RECOVERED_ROUND.next())] {
        let mut old = Service::new(fixture, open_round, &[]);
        assert_error!(old.find_round(&app), Rollback);
        assert_eq!(
            old.witnesses[0].epochs,
            recovered.fixture.trust.task.to_chain()
        );
    }
    let mut out_of_range = Service::new(&app.fixture, RECOVERED_ROUND.next(), &[]);
    assert_error!(out_of_range.find_round(&app), InvalidReply, "link");
}

#[test]
fn the_first_result_of_an_epoch_needs_no_previous_outcome() {
    let app = App::create();
    let mut recovered = Service::recover(&app.fixture);
    let fixture = &recovered.fixture;
    let (round, previous_digest) = (
        fixture.derive_round(RECOVERED_ROUND),
        fixture.trust.task.epoch().unwrap().last_outcome_digest,
    );
    let outcome = fixture.build_aborted_outcome(&round, previous_digest, &MemberList::default());
    recovered.outcomes.push(outcome);
    recovered.download_result(&app, RECOVERED_ROUND).unwrap();
    let result = app.launch().verify_result(RECOVERED_ROUND.0).unwrap();
    assert_eq!(result.get_abort_reason(), Some(AbortReason::TooFewMembers));
}

#[test]
fn a_round_in_a_gap_is_final_with_or_without_a_receipt() {
    let app = App::create();
    app.save_upload(app.prepare(ROUND, &generate_update(1)));
    app.prepare(ROUND.next(), &generate_update(2)).unwrap();
    let mut recovered = Service::recover(&app.fixture);

    let step = app.launch().resume_upload(ROUND.next().0).unwrap();
    assert_error!(
        recovered.run_transfer(&app, step),
        RoundClosed,
        "continues at round 1000000001"
    );
    assert_eq!(
        app.launch().list_uploads().unwrap()[1].status,
        UploadStatus::Refused
    );

    recovered.download_result(&app, ROUND).unwrap();
    let result = app.launch().verify_result(ROUND.0).unwrap();
    assert_eq!(result.get_abort_reason(), Some(AbortReason::RoundInGap));
    assert!(!result.is_receipt_included());
    assert_error!(result.copy_sum(&mut []), RoundAborted, "gap");
}

#[test]
fn an_unproven_gap_or_a_forged_chain_changes_nothing() {
    let app = App::create();
    let mut service = Service::new(&app.fixture, RoundNumber::FIRST, &[]);
    assert_error!(
        service.download_result(&app, ROUND),
        InvalidReply,
        "no verified epoch"
    );

    let mut forged = Service::recover(&app.fixture);
    *forged.encoded_chain.last_mut().unwrap() ^= 1;
    assert_error!(
        forged.find_round(&app),
        InvalidReply,
        "replica votes of link 1"
    );
    assert_error!(
        forged.download_result(&app, ROUND),
        InvalidReply,
        "replica votes of link 1"
    );
    assert_eq!(service.find_round(&app), Ok(1));
    assert!(app.list_files().is_empty());
}

#[test]
fn a_service_without_the_witnessed_outcome_gets_the_witness_and_no_upload() {
    let app = App::create();
    app.prepare(ROUND, &generate_update(1)).unwrap();
    let mut service = Service::new(&app.fixture, ROUND, &[build_first_outcome(&app.fixture)]);
    service.find_round(&app).unwrap();

    let participant = app.launch();
    for step in [
        participant.find_round(),
        participant.resume_upload(ROUND.0).unwrap(),
        participant.download_result(1, false).unwrap(),
    ] {
        let mut reverted = Service::new(&app.fixture, ROUND, &[]);
        reverted.refusals = vec![(["".into(), "/outcome".into()], ErrorCode::OutcomePending)];
        assert_error!(reverted.run_transfer(&app, step), Rollback);
        assert_eq!(reverted.witnesses.len(), app.config.urls.len());
    }

    let mut request = expect_request(participant.resume_upload(ROUND.0));
    for _ in 0..2 {
        request = expect_request(app.reply(&request, service.serve_request(&request)));
    }
    assert_eq!(request.method, "PUT");
}

/// Returns a service whose gap starts at round 1, and holds the certificates of two rounds.
fn recover_with_certificates_in_gap(fixture: &Fixture) -> Service {
    let first = build_first_outcome(fixture);
    let round = fixture.derive_round(ROUND);
    let second = fixture.build_aborted_outcome(&round, first.digest(), &MemberList::default());
    Service::new(&fixture.recover(None, 1), RECOVERED_ROUND, &[first, second])
}

fn download_abort_reason(
    app: &App,
    service: &mut Service,
) -> Result<Option<AbortReason>, OnesumError> {
    service.download_result(app, ROUND)?;
    Ok(app.launch().verify_result(ROUND.0)?.get_abort_reason())
}

#[test]
fn one_aggregator_with_the_certificate_outweighs_a_cache_and_all_others() {
    use ErrorCode::{OutcomeLost, ResultExpired, RoundInGap};
    for code in [RoundInGap, ResultExpired, OutcomeLost] {
        let mut app = App::create();
        app.config.download_urls = vec!["https://cache.invalid".into()];
        let mut service = recover_with_certificates_in_gap(&app.fixture);
        service.refusals = (app.config.download_urls.iter().chain(&app.config.urls[1..]))
            .map(|url| ([url.clone(), "/outcome".into()], code))
            .collect();
        assert_eq!(
            download_abort_reason(&app, &mut service),
            Ok(Some(AbortReason::TooFewMembers))
        );
    }
}

#[test]
fn a_cached_outcome_of_a_lost_round_ends_its_download() {
    let app = App::create();
    let mut service = Service::new(&app.fixture, ROUND, &[build_first_outcome(&app.fixture)]);
    service.encoded_chain = (app.fixture.recover(None, 1).trust.task.to_chain()).to_bytes();
    service.refusals = vec![([String::new(), "/members".into()], ErrorCode::RoundInGap)];
    let step = app.launch().download_result(1, true).unwrap();
    assert_error!(service.run_transfer(&app, step), ResultExpired, "has lost");
}

#[test]
fn a_certificate_that_returns_replaces_a_stored_gap() {
    let app = App::create();
    let mut service = recover_with_certificates_in_gap(&app.fixture);
    let second = service.outcomes.pop();
    assert_eq!(
        download_abort_reason(&app, &mut service),
        Ok(Some(AbortReason::RoundInGap))
    );
    service.outcomes.extend(second);
    assert_eq!(
        download_abort_reason(&app, &mut service),
        Ok(Some(AbortReason::TooFewMembers))
    );
}

#[test]
fn a_round_that_is_known_to_have_a_certificate_is_never_a_gap() {
    for (lost_index, is_witnessed) in [(0, false), (1, true)] {
        let app = App::create();
        let mut service = recover_with_certificates_in_gap(&app.fixture);
        if is_witnessed {
            let mut original = Service::new(&app.fixture, ROUND.next(), &service.outcomes);
            original.find_round(&app).unwrap();
        }
        service.outcomes.remove(lost_index);
        assert_error!(
            download_abort_reason(&app, &mut service),
            ResultExpired,
            "certificate"
        );
    }
}

#[test]
fn a_fork_that_is_two_outcomes_ahead_gets_the_witness() {
    let app = App::create();
    let build_service = |first: onesum_protocol::Outcome| {
        let mut outcomes = vec![first];
        for number in [2, 3] {
            let round = app.fixture.derive_round(RoundNumber(number));
            let previous_digest = outcomes.last().unwrap().digest();
            outcomes.push((app.fixture).build_aborted_outcome(
                &round,
                previous_digest,
                &MemberList::default(),
            ));
        }
        Service::new(&app.fixture, RoundNumber(4), &outcomes)
    };
    let first = build_first_outcome(&app.fixture);
    Service::new(&app.fixture, ROUND, &[first])
        .find_round(&app)
        .unwrap();

    let mut forked = first;
    forked.list_digest.0[0] ^= 1;
    let participant = app.launch();
    for step in [
        participant.find_round(),
        participant.download_result(3, false).unwrap(),
    ] {
        let mut fork = build_service(forked);
        assert_error!(fork.run_transfer(&app, step), Rollback);
        assert_eq!(fork.witnesses.len(), app.config.urls.len());
    }
    build_service(first).find_round(&app).unwrap();
}

#[test]
fn claims_of_a_loss_confirm_no_claim_of_a_gap() {
    for gap_index in 0..3 {
        let app = App::create();
        let mut service = recover_with_certificates_in_gap(&app.fixture);
        service.refusals = (app.config.urls.iter())
            .map(|url| ([url.clone(), "/outcome".into()], ErrorCode::OutcomeLost))
            .collect();
        service.refusals[gap_index].1 = ErrorCode::RoundInGap;
        // Each transfer starts at a random URL.
        for _ in 0..10 {
            assert!(download_abort_reason(&app, &mut service).is_err());
        }
    }
}

#[test]
fn a_lost_outcome_removes_a_stored_gap() {
    let app = App::create();
    let mut service = recover_with_certificates_in_gap(&app.fixture);
    service.outcomes.pop();
    assert_eq!(
        download_abort_reason(&app, &mut service),
        Ok(Some(AbortReason::RoundInGap))
    );
    service.refusals = vec![(["".into(), "/outcome".into()], ErrorCode::OutcomeLost)];
    assert_error!(download_abort_reason(&app, &mut service), ResultExpired);
    assert_error!(
        app.launch().verify_result(ROUND.0),
        InvalidArgument,
        "outcome"
    );
}

#[test]
fn a_pending_upload_to_a_witnessed_round_in_a_gap_is_not_refused() {
    let app = App::create();
    app.prepare(ROUND, &generate_update(1)).unwrap();
    let mut service = recover_with_certificates_in_gap(&app.fixture);
    let mut original = Service::new(&app.fixture, ROUND.next(), &service.outcomes);
    original.find_round(&app).unwrap();
    service.outcomes.clear();

    let step = app.launch().resume_upload(ROUND.0).unwrap();
    assert_error!(
        service.run_transfer(&app, step),
        ResultExpired,
        "certificate"
    );
    assert_eq!(
        app.launch().list_uploads().unwrap()[0].status,
        UploadStatus::Expired
    );
}

#[test]
fn a_round_that_was_verified_after_its_epoch_is_never_a_gap() {
    let app = App::create();
    let mut service = recover_with_certificates_in_gap(&app.fixture);
    // The witness holds an earlier outcome of the same epoch.
    let mut original = Service::new(&app.fixture, ROUND, &service.outcomes[..1]);
    original.find_round(&app).unwrap();
    Service::new(&service.fixture, RECOVERED_ROUND, &[])
        .find_round(&app)
        .unwrap();
    download_abort_reason(&app, &mut service).unwrap();
    app.launch().delete_round(ROUND.0).unwrap();
    service.outcomes.pop();
    assert_error!(download_abort_reason(&app, &mut service), ResultExpired);
}

#[test]
fn a_later_certificate_of_the_epoch_disproves_a_stored_gap() {
    let app = App::create();
    let mut service = recover_with_certificates_in_gap(&app.fixture);
    let outcomes = std::mem::take(&mut service.outcomes);
    service.download_result(&app, RoundNumber::FIRST).unwrap();
    app.launch().verify_result(1).unwrap();
    service.outcomes = outcomes;
    service.find_round(&app).unwrap();
    assert_error!(app.launch().verify_result(1), InvalidArgument, "outcome");
}

#[test]
fn an_update_that_a_proxy_refused_joins_a_round_after_an_abort() {
    let (app, update) = (App::create(), generate_update(1));
    let request = expect_request(app.prepare(RoundNumber::FIRST, &update));
    app.reply(&request, build_reply(413, [])).unwrap();
    let outcomes = recover_with_certificates_in_gap(&app.fixture).outcomes;
    let mut service = Service::new(&app.fixture, ROUND.next(), &outcomes);
    let prepare_again = |service: &mut Service| {
        let Ok(Step::RoundFound { round }) = service.run_transfer(&app, app.launch().find_round())
        else {
            panic!("expected a round");
        };
        (app.launch()).prepare_integers(&round, bytemuck::cast_slice(&update), None, None)
    };
    service.refusals = vec![(["".into(), "/1/outcome".into()], ErrorCode::Unavailable)];
    assert_error!(prepare_again(&mut service), UpdateReused);
    service.refusals.clear();
    assert_eq!(expect_request(prepare_again(&mut service)).method, "PUT");
}
