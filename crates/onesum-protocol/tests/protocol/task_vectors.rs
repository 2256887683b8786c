//! Generates and checks `test-vectors/tasks.json`: results of created and reshaped tasks.

use onesum_protocol::catalogue::{TaskVersion, TaskVersions};
use onesum_protocol::testing::{Fixture, sign_votes};
use onesum_protocol::*;
use serde::{Deserialize, Serialize};

use crate::case::{Case, Hex, Input, Step, alter, assert_cases};
use crate::receipt_keys::{list_positions, retire_fixture_key};
use crate::results::{Members, ResultInput};
use crate::scenario::*;
use crate::vectors::synchronize_file;

#[derive(Serialize, Deserialize)]
struct Vectors {
    /// The id of the task `de`.
    task_id: TaskId,
    results: Vec<Case<TaskResultInput>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct TaskResultInput {
    chain: Hex,
    versions: Hex,
    #[serde(flatten)]
    result: ResultInput,
}

impl Input for TaskResultInput {
    fn check(&self, trust: &Trust) -> Result<(), Step> {
        let (trust, TaskVersions(versions)) = (
            trust.with_epochs(&self.chain.decode()?)?,
            self.versions.decode()?,
        );
        (self.result).check(&trust.for_versions(&versions).or(Err(Step::TaskVersions))?)
    }
}

/// Aborts `round` with one member, and certifies that under the link at `link_index`.
fn abort_under(
    task: &Fixture,
    link_index: usize,
    round: u64,
    previous: Option<&TaskResultInput>,
) -> TaskResultInput {
    let round = task.derive_round(RoundNumber(round));
    abort_with(
        task,
        link_index,
        &round,
        list_selected(&round).next().unwrap(),
        previous,
    )
}

fn abort_with(
    task: &Fixture,
    link_index: usize,
    round: &Round,
    device_index: u64,
    previous: Option<&TaskResultInput>,
) -> TaskResultInput {
    let entry = task.sign_cheap_entry(round, device_index);
    let (members, previous) = (
        build_list([entry]),
        previous.map(|input| input.result.outcome.clone()),
    );
    let previous_digest = (previous.as_ref()).map(|bytes| {
        bytes
            .decode::<Certificate<Outcome>>()
            .unwrap()
            .statement
            .digest()
    });
    let statement =
        task.build_aborted_outcome(round, previous_digest.unwrap_or_default(), &members);
    let link_digest = task.trust.task.links()[link_index].link.digest();
    let votes = sign_votes(
        &Linked::new(link_digest, &statement),
        &task.voting_keys[..3],
    );
    TaskResultInput {
        chain: Hex::encode(&task.trust.task.to_chain()),
        versions: Hex::encode(&TaskVersions(task.trust.task.versions().into())),
        result: ResultInput {
            round: round.number(),
            outcome: Hex::encode(&Certificate {
                statement,
                link_digest,
                votes,
            }),
            previous_outcome: previous,
            members: Some(Members::Inline(Hex::encode(&members))),
            receipt: Some(Hex::encode(&task.sign_receipt(round.number(), &entry))),
            ..ResultInput::certify(ABORTED.outcome)
        },
    }
}

/// Returns `deployment` after `edit` has changed its last link, which keeps the roster.
fn edit_last_link(deployment: &Fixture, edit: impl FnOnce(&mut Link)) -> Fixture {
    let mut links = deployment.trust.task.links().to_vec();
    let mut link = links.pop().unwrap().link;
    edit(&mut link);
    link.boundaries.sort_by_key(|boundary| boundary.task_id);
    links.push(deployment.sign_link(link));
    deployment.with_trust(
        deployment
            .trust
            .with_epochs(&EpochChain::from_links(links))
            .unwrap(),
    )
}

fn build_cases(version: &TaskVersion) -> Vec<Case<TaskResultInput>> {
    let (versions, task_id) = (
        std::slice::from_ref(version),
        version.definition.compute_id(),
    );
    let created = FIXTURE.for_versions(versions);
    let first = abort_under(&created, 0, 1, None);
    let reshaped = created.reshape_task(2, |spec| {
        spec.value_type = ValueType::Floats {
            level: 100,
            scalar_count: 1,
            scalar_bound: 10,
        };
        (spec.norm_bound, spec.schema_digest) = (None, Some(Digest([3; 32])));
    });
    let second = abort_under(&reshaped, 0, 2, Some(&first));
    let edit_versions = |input: &TaskResultInput, edit: &dyn Fn(&mut Vec<TaskVersion>)| {
        let versions = alter(&input.versions.decode::<TaskVersions>().unwrap(), |list| {
            edit(&mut list.0)
        });
        alter(input, |input| input.versions = Hex::encode(&versions))
    };
    let round = created.derive_round(RoundNumber::FIRST);
    let is_outside_arm = |index: &u64| !round.task().is_in_arm(FIXTURE.derive_device(*index).id());
    let outsider = list_selected(&FIXTURE.derive_round(RoundNumber::FIRST)).find(is_outside_arm);

    let build_boundary = |first_round, gap_start| Boundary {
        task_id,
        first_round: RoundNumber(first_round),
        gap_start: RoundNumber(gap_start),
        last_outcome_digest: Digest::default(),
    };
    let (changed, recovered) = (
        FIXTURE.change_roster(None, |_| {}),
        FIXTURE.recover(None, 1),
    );
    let continued = edit_last_link(&changed, |link| link.boundaries.push(build_boundary(2, 2)))
        .for_versions(versions);
    let deleted = edit_last_link(&changed, |link| {
        link.deleted_tasks.push((task_id, RoundNumber(2)))
    })
    .for_versions(versions);
    let resumed = edit_last_link(&recovered, |link| {
        link.boundaries.push(build_boundary(1_000_000_001, 1))
    })
    .for_versions(versions);
    let dropped = recovered.for_versions(versions);
    let [later, after_recovery] = [&changed, &recovered]
        .map(|deployment| deployment.for_versions(&[deployment.define_task(2, "fr", |_| {})]));
    let grown_first = FIXTURE.reshape_task(2, |spec| spec.dimension += 1);
    let grown_outcome = abort_under(
        &grown_first,
        0,
        2,
        Some(&abort_under(&grown_first, 0, 1, None)),
    );

    // The policy of each case has only the table's row for the key of the receipt.
    let retire_key = |task: &Fixture, round, edit: fn(&mut TaskPosition)| {
        let mut positions = list_positions(1, 0, RoundNumber::FIRST);
        let mut position = TaskPosition {
            creation_index: version.definition.created_task_count,
            round: RoundNumber::FIRST,
            has_ended: false,
        };
        edit(&mut position);
        positions.insert(TaskId(Digest([9; 32])), position);
        let retired = task.set_policy(|policy| retire_fixture_key(policy, &positions));
        let link_index = retired.trust.task.links().len() - 1;
        abort_under(&retired, link_index, round, (round == 2).then_some(&first))
    };

    let (accept, reject) = (Case::accept, Case::reject);
    vec![
        accept("first round of a created task", first.clone()),
        accept("first round after a reshape", second.clone()),
        accept(
            "false first_round of a version",
            edit_versions(&second, &|list| list[1].first_round.0 = 9),
        ),
        accept("reshaped first task", grown_outcome.clone()),
        accept(
            "after a roster change",
            abort_under(&continued, 1, 2, Some(&first)),
        ),
        accept(
            "last round of a deleted task",
            abort_under(&deleted, 0, 1, None),
        ),
        accept(
            "after a recovery",
            abort_under(&resumed, 1, 1_000_000_001, None),
        ),
        accept(
            "round in the gap of a dropped task",
            abort_under(&dropped, 0, 1, None),
        ),
        accept(
            "created under a later link",
            abort_under(&later, 1, 1, None),
        ),
        accept(
            "created after a recovery",
            abort_under(&after_recovery, 1, 1_000_000_001, None),
        ),
        accept(
            "retired receipt key in its last round",
            retire_key(&created, 1, |_| ()),
        ),
        accept(
            "receipt key that was retired after the task's end",
            retire_key(&created, 2, |task| task.has_ended = true),
        ),
        accept(
            "receipt key that was retired after a later recovery",
            retire_key(&created, 2, |task| task.round.0 = 1_000_000_001),
        ),
        reject(
            "retired receipt key after its last round",
            Step::ReceiptSignature,
            retire_key(&created, 2, |_| ()),
        ),
        reject(
            "receipt key that was retired before the task's creation",
            Step::ReceiptSignature,
            retire_key(&created, 1, |task| task.creation_index = 0),
        ),
        reject(
            "receipt key that was retired before a recovery",
            Step::ReceiptSignature,
            retire_key(&resumed, 1_000_000_001, |task| task.has_ended = true),
        ),
        reject(
            "truncated versions",
            Step::Decode,
            alter(&first, |input| input.versions.0.truncate(90)),
        ),
        reject(
            "another name",
            Step::TaskVersions,
            edit_versions(&first, &|list| list[0].definition.spec.name = "fr".into()),
        ),
        reject(
            "another name in a later version",
            Step::TaskVersions,
            edit_versions(&second, &|list| list[1].definition.spec.name = "fr".into()),
        ),
        reject(
            "later version of another task",
            Step::TaskVersions,
            edit_versions(&second, &|list| list[1].definition.created_task_count += 1),
        ),
        reject(
            "no version 1",
            Step::TaskVersions,
            edit_versions(&second, &|list| drop(list.remove(0))),
        ),
        reject(
            "floor below 1,000",
            Step::TaskVersions,
            edit_versions(&second, &|list| {
                list[1].definition.spec.min_member_count = 999
            }),
        ),
        reject(
            "created under an unknown link",
            Step::TaskVersions,
            alter(&abort_under(&later, 1, 1, None), |input| {
                input.chain = first.chain.clone()
            }),
        ),
        reject(
            "first task with a higher selection rate",
            Step::TaskVersions,
            edit_versions(&grown_outcome, &|list| {
                list[0].definition.spec.selection_ppm += 1
            }),
        ),
        reject(
            "offered as the first task's",
            Step::Certificate,
            edit_versions(&first, &Vec::clear),
        ),
        reject(
            "earlier task with the same name",
            Step::Certificate,
            edit_versions(&first, &|list| list[0].definition.created_task_count += 1),
        ),
        reject(
            "unlisted spec",
            Step::Certificate,
            edit_versions(&second, &|list| list.truncate(1)),
        ),
        reject(
            "unlisted spec of the first task",
            Step::Certificate,
            edit_versions(&grown_outcome, &Vec::clear),
        ),
        reject(
            "link before the creation",
            Step::Certificate,
            abort_under(&later, 0, 1, None),
        ),
        reject(
            "replaced link",
            Step::Certificate,
            abort_under(&continued, 0, 2, Some(&first)),
        ),
        reject(
            "round after a deleted task's last",
            Step::Certificate,
            abort_under(&deleted, 0, 2, Some(&first)),
        ),
        reject(
            "link after the deletion",
            Step::Certificate,
            abort_under(&deleted, 1, 1, None),
        ),
        reject(
            "recovery that has dropped the task",
            Step::Certificate,
            abort_under(&dropped, 1, 1_000_000_001, None),
        ),
        reject(
            "member outside the arm",
            Step::Entries,
            abort_with(&created, 0, &round, outsider.unwrap(), None),
        ),
        reject(
            "receipt of the first task",
            Step::ReceiptTask,
            alter(&first, |input| {
                input.result.receipt = abort_under(&FIXTURE, 0, 1, None).result.receipt
            }),
        ),
    ]
}

#[test]
fn the_file_is_current_and_each_case_fails_at_its_step() {
    let version = FIXTURE.define_task(1, "de", |spec| {
        (spec.dimension, spec.norm_bound) = (5, Some(1_000));
        spec.arm = Some("trial:0.25-0.75".parse().unwrap());
        spec.trainer_keys = FIXTURE.trust.trainer_keys.clone();
    });
    let vectors = Vectors {
        task_id: version.definition.compute_id(),
        results: build_cases(&version),
    };
    let json = serde_json::to_string_pretty(&vectors).unwrap() + "\n";
    let vectors: Vectors =
        serde_json::from_slice(&synchronize_file("tasks.json", json.as_bytes())).unwrap();
    assert_cases(&vectors.results, &FIXTURE.trust);
}

#[test]
fn only_a_recovery_that_neither_continues_nor_deletes_a_task_puts_its_rounds_in_a_gap() {
    // The fixture continues the first boundary of a link, which must be the first task's.
    let mut versions = (1..).map(|count| FIXTURE.define_task(count, "de", |_| {}));
    let is_after_first = |one: &TaskVersion| one.definition.compute_id() > FIXTURE.trust.task.id();
    let version = versions.find(is_after_first).unwrap();
    let task_id = version.definition.compute_id();
    let find_gap = |deployment: &Fixture, round| {
        let task = deployment
            .for_versions(std::slice::from_ref(&version))
            .trust
            .task;
        (task.find_gap(RoundNumber(round))).map(|epoch| (epoch.gap_start.0, epoch.first_round.0))
    };
    let delete_task = |link: &mut Link| link.deleted_tasks.push((task_id, RoundNumber(9)));
    let (changed, recovered) = (
        FIXTURE.change_roster(None, |_| {}),
        FIXTURE.recover(None, 1),
    );
    assert_eq!(find_gap(&recovered, 1), Some((1, 1_000_000_001)));
    assert_eq!(
        find_gap(&recovered.recover(None, 2), 1),
        Some((1, 1_000_000_001))
    );
    assert_eq!(find_gap(&recovered.recover(None, 2), 1_000_000_001), None);
    assert_eq!(find_gap(&edit_last_link(&recovered, delete_task), 1), None);
    assert_eq!(
        find_gap(&edit_last_link(&changed, delete_task).recover(None, 1), 1),
        None
    );

    let continued = edit_last_link(&changed, |link| {
        link.boundaries.push(Boundary {
            task_id,
            first_round: RoundNumber(5),
            gap_start: RoundNumber(5),
            last_outcome_digest: Digest::default(),
        })
    });
    assert_eq!(find_gap(&continued.recover(None, 1), 4), None);
    assert_eq!(
        find_gap(&continued.recover(None, 1), 5),
        Some((5, 1_000_000_001))
    );
}
