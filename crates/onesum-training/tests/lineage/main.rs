//! Records lineages of rounds that a fixture certifies, and replays them as they are and after alterations.

mod clip_norms;
mod privacy;
mod reshapes;
mod rounding_error;
mod version_2;

use std::fs;

use onesum_client::{Gap, verify_outcome};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Digest, Document, Hashable, MIN_MEMBER_COUNT, MemberList, Outcome, RoundNumber,
    VerificationError,
};
use onesum_tensors::{Model, ModelFile, Schema, Tensor, Values, bf16, f16};
use onesum_training::{
    LineageError, ModelReport, Optimizer, Training, VerifyOptions, verify_model,
};
use serde_json::{Value, json};
use tempfile::TempDir;

const ADAM: Optimizer = Optimizer::FedAdam {
    learning_rate: 0.1,
    beta1: 0.9,
    beta2: 0.99,
    epsilon: 1e-7,
};
const MOMENTUM: Optimizer = Optimizer::FedAvg {
    learning_rate: 0.5,
    momentum: 0.9,
};
const WEIGHT_COUNT: usize = 300;

/// A task whose rounds each have one member with weight.
struct Run {
    fixture: Fixture,
    schema: Schema,
    directory: TempDir,
    training: Training,
    last_outcome: Option<Outcome>,
    last_member_list: Vec<u8>,
}

fn build_schema() -> Schema {
    let text = json!({"version": 3, "value_bits": 24, "max_weight": 1, "clip": 1, "noise_multiplier": 0, "tensors": [
        {"name": "weights", "dtype": "float32", "shape": [WEIGHT_COUNT]},
        {"name": "brain", "dtype": "float32", "shape": [1]},
        {"name": "half", "dtype": "float16", "shape": [1]},
        {"name": "count", "dtype": "int64", "shape": []},
    ]});
    Schema::from_json(&text.to_string()).unwrap()
}

fn list_initial_tensors() -> Vec<Tensor<'static>> {
    vec![
        Tensor::new("weights", [WEIGHT_COUNT], vec![1_f32; WEIGHT_COUNT]),
        Tensor::new("brain", [1], vec![bf16::from_f32(256.0)]),
        Tensor::new("half", [1], vec![f16::ONE]),
        Tensor::new("count", [], vec![10_i64]),
        Tensor::new("frozen", [2], vec![3_f64, 4.0]),
    ]
}

fn compute_change(round: RoundNumber, index: usize) -> f32 {
    ((round.0 % 10 * 7 + index as u64 * 3) % 11) as f32 / 8.0 - 0.56
}

fn read_values(model: &ModelFile, name: &str) -> Values<'static> {
    let tensors = model.parse_tensors().unwrap();
    match tensors
        .iter()
        .find(|tensor| tensor.name == name)
        .unwrap()
        .to_tensor()
        .unwrap()
        .values
    {
        Values::Float32(values) => values.into_owned().into(),
        Values::BFloat16(values) => values.into_owned().into(),
        Values::Int64(values) => values.into_owned().into(),
        values => panic!("unexpected type {}", values.dtype()),
    }
}

impl Run {
    fn new(optimizer: Optimizer) -> Self {
        let model = ModelFile::from_tensors(&list_initial_tensors(), "").unwrap();
        Self::with_model(optimizer, build_schema(), &model)
    }

    fn with_model(optimizer: Optimizer, schema: Schema, model: &ModelFile) -> Self {
        let directory = TempDir::new().unwrap();
        let fixture = Fixture::with_parameters(|parameters| {
            (parameters.dimension, parameters.value_type) =
                (schema.dimension() as u32, schema.value_type());
            parameters.schema_digest = Some(schema.digest());
        });
        let trust = fixture.without_genesis().trust;
        let mut training =
            Training::open(directory.path(), &schema, Some(&trust), Some(model)).unwrap();
        training
            .record_configuration(optimizer, "rate = 1")
            .unwrap();
        training.record_start(RoundNumber::FIRST).unwrap();
        Self {
            fixture,
            schema,
            directory,
            training,
            last_outcome: None,
            last_member_list: Vec::new(),
        }
    }

    fn with_sums(optimizer: Optimizer, sum_count: usize) -> Self {
        let mut run = Self::new(optimizer);
        (0..sum_count).for_each(|_| run.train_round());
        run
    }

    fn reopen(&self) -> Result<Training, LineageError> {
        Training::open(
            self.directory.path(),
            &self.schema,
            Some(&self.fixture.trust),
            None,
        )
    }

    fn get_previous_digest(&self) -> Digest {
        self.last_outcome
            .as_ref()
            .map_or_else(Digest::default, Outcome::digest)
    }

    /// Has the service publish the next round, which was trained on `model`.
    fn publish_round(&mut self, model: &ModelFile) -> (Outcome, Vec<u8>) {
        let number = self.training.next_round().unwrap();
        let change = [
            Tensor::new(
                "weights",
                [WEIGHT_COUNT],
                Vec::from_iter((0..WEIGHT_COUNT).map(|index| compute_change(number, index))),
            ),
            Tensor::new("brain", [1], vec![0.375_f32]),
            Tensor::new("half", [1], vec![f16::from_f32(0.3)]),
            Tensor::new("count", [], vec![2_i64]),
        ];
        self.publish_change(&self.schema.clone(), &change, model)
    }

    fn publish_change(
        &mut self,
        schema: &Schema,
        change: &[Tensor],
        model: &ModelFile,
    ) -> (Outcome, Vec<u8>) {
        let number = self.training.next_round().unwrap();
        let round = self.fixture.derive_round(number).with_model(model.digest());
        let device = self.fixture.derive_device(0);
        let update = schema.encode(
            change,
            1,
            device.signing_key(),
            Model::Digest(model.digest()),
        );
        let (submission, mut members) = (
            self.fixture.prepare(&round, 0, &update.unwrap().values),
            MemberList::default(),
        );
        members.push(submission.entry).unwrap();
        for index in 1..MIN_MEMBER_COUNT {
            (members.push(self.fixture.sign_cheap_entry(&round, index.into()))).unwrap();
        }
        let (outcome, sum) =
            (self.fixture).publish_sum(&round, self.get_previous_digest(), &members, &[submission]);
        (self.last_outcome, self.last_member_list) = (Some(outcome), members.to_bytes());
        (outcome, sum)
    }

    fn record_outcome(&mut self, outcome: Outcome, sum: Option<&[u8]>) -> Result<(), LineageError> {
        let (trust, certificate) = (
            &self.fixture.trust,
            self.fixture.certify(outcome).to_bytes(),
        );
        let outcome = verify_outcome(&trust.task, outcome.round(), &certificate).unwrap();
        self.training.record_outcome(trust, &outcome, sum).map(drop)
    }

    fn train_round(&mut self) {
        let (outcome, sum) = self.publish_round(&self.training.model().clone());
        self.record_outcome(outcome, Some(&sum)).unwrap();
    }

    fn abort_round(&mut self) {
        let round = self
            .fixture
            .derive_round(self.training.next_round().unwrap());
        let outcome = (self.fixture).build_aborted_outcome(
            &round,
            self.get_previous_digest(),
            &MemberList::default(),
        );
        self.last_outcome = Some(outcome);
        self.record_outcome(outcome, None).unwrap();
    }

    fn record_recovery(&mut self) {
        self.fixture = self.fixture.recover(self.last_outcome.as_ref(), 1);
        let gap = Gap::find(
            &self.fixture.trust.task,
            self.training.next_round().unwrap(),
        );
        self.training
            .record_gap(&self.fixture.trust, gap.unwrap())
            .unwrap();
    }

    fn verify_with(
        &self,
        model: &ModelFile,
        options: VerifyOptions,
    ) -> Result<ModelReport, LineageError> {
        verify_model(
            &model.parse_tensors().unwrap(),
            self.directory.path(),
            options,
        )
    }

    fn verify(&self) -> Result<ModelReport, LineageError> {
        self.verify_with(self.training.model(), VerifyOptions::default())
    }

    /// Returns the error after `edit` of the steps, of which the first two precede round 1.
    fn verify_edited(&self, edit: impl FnOnce(&mut Vec<Value>)) -> LineageError {
        let path = self.directory.path().join("lineage.json");
        let original = fs::read(&path).unwrap();
        let mut manifest: Value = serde_json::from_slice(&original).unwrap();
        edit(manifest["steps"].as_array_mut().unwrap());
        fs::write(&path, manifest.to_string()).unwrap();
        let error = self.verify().unwrap_err();
        fs::write(&path, original).unwrap();
        error
    }
}

#[test]
fn each_optimizer_follows_its_formula() {
    for optimizer in [Optimizer::DEFAULT, MOMENTUM, ADAM] {
        let run = Run::with_sums(optimizer, 3);
        let Values::Float32(weights) = read_values(run.training.model(), "weights") else {
            unreachable!()
        };
        for (index, &actual) in weights.iter().enumerate() {
            let (mut expected, mut first, mut second) = (1.0, 0.0, 0.0);
            for step in 1..=3 {
                let change = f64::from(compute_change(RoundNumber(step as u64), index));
                expected += match optimizer {
                    Optimizer::FedAvg {
                        learning_rate,
                        momentum,
                    } => {
                        first = momentum * first + change;
                        learning_rate * first
                    }
                    Optimizer::FedAdam { .. } => {
                        (first, second) = (
                            0.9 * first + 0.1 * change,
                            0.99 * second + 0.01 * change * change,
                        );
                        0.1 * first
                            / (1.0 - 0.9_f64.powi(step))
                            / (second / (1.0 - 0.99_f64.powi(step))).sqrt()
                    }
                };
            }
            assert!(
                (f64::from(actual) - expected).abs() < 1e-5,
                "{optimizer}: {actual} {expected}"
            );
        }
        assert_eq!(
            read_values(run.training.model(), "count"),
            vec![16_i64].into()
        );
    }
}

#[test]
fn steps_below_a_16_bit_model_s_precision_accumulate() {
    let run = Run::with_sums(Optimizer::DEFAULT, 3);
    assert_eq!(
        read_values(run.training.model(), "brain"),
        vec![bf16::from_f32(258.0)].into()
    );
}

/// `make test-aarch64` runs it on another processor too.
#[test]
fn the_arithmetic_is_the_same_on_every_machine_and_in_every_release() {
    let digests = [MOMENTUM, ADAM].map(|optimizer| {
        Run::with_sums(optimizer, 3)
            .training
            .model()
            .digest()
            .to_string()
    });
    assert_eq!(
        digests,
        [
            "765a8c2315a4d044d1021fc3f702e5fbfbe36170f72cbfa78cf1d0d9c15a9298",
            "af59c71dab031851506142c91ac47de20f65d897d0b69bb292a61e6f4467eb4d"
        ]
    );
}

#[test]
fn a_lineage_passes_an_abort_a_gap_and_another_optimizer() {
    let mut run = Run::with_sums(ADAM, 2);
    let earlier_model = run.training.model().clone();
    run.abort_round();
    run.fixture = run.fixture.recover(run.last_outcome.as_ref(), 1);
    let gap = Gap::find(&run.fixture.trust.task, RoundNumber(4)).unwrap();
    run.training.record_gap(&run.fixture.trust, gap).unwrap();
    run.training
        .record_configuration(MOMENTUM, "rate = 2")
        .unwrap();
    let (outcome, sum) = run.publish_round(&earlier_model);
    run.record_outcome(outcome, Some(&sum)).unwrap();

    let report = run.verify().unwrap();
    assert_eq!(
        (report.sum_count, report.aborted_count, report.gap_rounds),
        (3, 1, vec![gap.round])
    );
    let uses =
        (report.optimizers.iter()).map(|one| (one.optimizer, one.first_round.0, one.last_round.0));
    assert_eq!(
        Vec::from_iter(uses),
        [(ADAM, 1, 2), (MOMENTUM, gap.next_round.0, gap.next_round.0)]
    );
    assert_eq!(
        run.verify_with(&earlier_model, VerifyOptions::default())
            .unwrap()
            .sum_count,
        2
    );

    let url_key = run.fixture.trust.url_key.unwrap().to_segment();
    assert!(
        !fs::read_to_string(run.directory.path().join("trust.toml"))
            .unwrap()
            .contains(&url_key)
    );
    let other = Fixture::with_parameters(|parameters| {
        *parameters = run.fixture.trust.task.root().parameters().clone();
        parameters.max_clients -= 1;
    });
    let options = VerifyOptions {
        trust: Some(&other.trust),
        ..VerifyOptions::default()
    };
    assert!(matches!(
        run.verify_with(&earlier_model, options),
        Err(LineageError::Chain(_))
    ));
}

#[test]
fn a_restart_gives_the_same_model_whatever_the_checkpoint() {
    type EditCheckpoint = fn(&mut Vec<u8>, Vec<u8>);
    let expected = Run::with_sums(ADAM, 3).training.model().digest();
    let edits: [EditCheckpoint; 4] = [
        |_, _| {},
        |latest, earlier| *latest = earlier,
        |latest, _| latest.clear(),
        |latest, _| *latest.iter_mut().nth_back(200).unwrap() ^= 1,
    ];
    for edit in edits {
        let mut run = Run::with_sums(ADAM, 1);
        let path = run.directory.path().join("checkpoint.bin");
        let earlier = fs::read(&path).unwrap();
        run.train_round();
        let mut latest = fs::read(&path).unwrap();
        edit(&mut latest, earlier);
        fs::write(&path, latest).unwrap();
        let reopened = run.reopen().unwrap();
        let mut replaced = std::mem::replace(&mut run.training, reopened);
        run.train_round();
        assert_eq!(run.training.model().digest(), expected);
        assert!(matches!(
            replaced.record_skip(RoundNumber(3), String::new()),
            Err(LineageError::Changed(_))
        ));
    }
}

#[test]
fn one_altered_weight_or_tensor_is_named() {
    let run = Run::with_sums(ADAM, 2);
    let Values::Float32(mut weights) = read_values(run.training.model(), "weights") else {
        unreachable!()
    };
    weights.to_mut()[17] = weights[17].next_up();
    let verify_replaced = |tensor: &Tensor| {
        let mut tensors = run.training.model().parse_tensors().unwrap();
        tensors.retain(|other| other.name != tensor.name);
        tensors.push(tensor.into());
        verify_model(&tensors, run.directory.path(), VerifyOptions::default())
            .unwrap_err()
            .to_string()
    };
    let error = verify_replaced(&Tensor::new("weights", [WEIGHT_COUNT], &weights[..]));
    assert!(
        error.ends_with(
            "after 2 sums, in 1 of its values, first in tensor \"weights\" at flat index 17"
        ),
        "{error}"
    );
    let error = verify_replaced(&Tensor::new("frozen", [2], vec![3.0, 5.0]));
    assert!(
        error.ends_with("tensor \"frozen\" at flat index 1"),
        "{error}"
    );
    let error = verify_replaced(&Tensor::new("extra", [], vec![0.0]));
    assert!(
        error.contains("tensor \"extra\" is missing, is extra"),
        "{error}"
    );
}

#[test]
fn a_swapped_optimizer_is_named() {
    let run = Run::with_sums(ADAM, 2);
    assert!(matches!(
        run.verify_edited(|steps| steps[0]["optimizer"] = json!(MOMENTUM)),
        LineageError::Diverged {
            round: RoundNumber(1),
            optimizer: MOMENTUM
        }
    ));
    assert!(matches!(
        run.verify_edited(|steps| steps[0]["settings"] = json!("")),
        LineageError::AlteredStep(0)
    ));
}

#[test]
fn a_sum_that_is_deleted_from_the_steps_is_named() {
    let error = Run::with_sums(ADAM, 3).verify_edited(|steps| drop(steps.remove(3)));
    assert_eq!(
        error.to_string(),
        "the lineage skips round 2: its next step is for round 3"
    );
}

#[test]
fn a_skipped_sum_is_named_however_it_is_recorded() {
    let mut run = Run::with_sums(ADAM, 1);
    let (outcome, _) = run.publish_round(&run.training.model().clone());
    let round = outcome.round();
    let error = run.record_outcome(outcome, None).unwrap_err();
    assert!(matches!(error, LineageError::SkippedSum { .. }), "{error}");
    run.training
        .record_skip(round, "it has expired".into())
        .unwrap();
    run.train_round();

    assert_eq!(
        run.verify().unwrap_err().to_string(),
        "the lineage skips the sum of round 2: the trainer says \"it has expired\""
    );
    let options = VerifyOptions {
        accepts_skipped_rounds: true,
        ..VerifyOptions::default()
    };
    assert_eq!(
        run.verify_with(run.training.model(), options)
            .unwrap()
            .skipped_rounds,
        [round]
    );
    assert!(matches!(
        run.verify_edited(|steps| drop(steps.remove(3))),
        LineageError::MissingRound {
            expected: RoundNumber(2),
            actual: RoundNumber(3)
        }
    ));
    for (kind, reason) in [("abort", "was published"), ("gap", "no such gap")] {
        let error = run.verify_edited(|steps| {
            (steps[3]["kind"], steps[3]["next_round"]) = (json!(kind), json!(3))
        });
        assert!(
            matches!(
                &error,
                LineageError::SkippedSum {
                    round: RoundNumber(2),
                    ..
                }
            ),
            "{error}"
        );
        assert!(error.to_string().contains(reason), "{error}");
    }
    let restart =
        |steps: &mut Vec<Value>| (steps[3]["kind"], steps[3]["round"]) = (json!("start"), json!(3));
    assert!(matches!(
        run.verify_edited(restart),
        LineageError::InvalidStart
    ));
    let simulate = |steps: &mut Vec<Value>| {
        (steps[2]["kind"], steps[2]["member_count"]) = (json!("simulated_sum"), json!(1))
    };
    assert!(matches!(
        run.verify_edited(simulate),
        LineageError::Simulated
    ));
}

#[test]
fn a_sum_of_another_model_a_wrong_sum_or_a_fork_is_not_applied() {
    let mut run = Run::with_sums(ADAM, 1);
    let (model, first) = (run.training.model().clone(), run.last_outcome);
    let (outcome, sum) =
        run.publish_round(&ModelFile::from_tensors(&list_initial_tensors(), "other").unwrap());
    assert!(matches!(
        run.record_outcome(outcome, Some(&sum)),
        Err(LineageError::ForeignModel { .. })
    ));
    let (forked, sum) = run.publish_round(&model);
    assert!(matches!(
        run.record_outcome(forked, Some(&sum)),
        Err(LineageError::InvalidRound {
            cause: VerificationError::BrokenChain(_),
            ..
        })
    ));
    run.last_outcome = first;
    let (outcome, sum) = run.publish_round(&model);
    let (forged, wrong_sum) = run
        .fixture
        .forge_result(&outcome, &sum, |values| values[0] += 1);
    assert!(matches!(
        run.record_outcome(forged, Some(&wrong_sum)),
        Err(LineageError::InvalidRound {
            cause: VerificationError::Fraud(_),
            ..
        })
    ));
    assert_eq!(run.training.model().digest(), model.digest());
    run.record_outcome(outcome, Some(&sum)).unwrap();
    assert_eq!(run.verify().unwrap().sum_count, 2);
}

#[test]
fn an_unusable_model_optimizer_or_directory_is_refused() {
    let mut run = Run::new(ADAM);
    let open_new = |tensors: &[Tensor], file_name: Option<&str>| {
        let (directory, model) = (
            TempDir::new().unwrap(),
            ModelFile::from_tensors(tensors, "").unwrap(),
        );
        file_name.inspect(|name| fs::write(directory.path().join(name), "keep").unwrap());
        Training::open(directory.path(), &run.schema, None, Some(&model))
            .err()
            .unwrap()
            .to_string()
    };
    for (tensor, expected) in [
        (Tensor::new("other", [1], vec![0.0]), "\"brain\" is missing"),
        (Tensor::new("brain", [2], vec![0.0; 2]), "another shape"),
        (Tensor::new("brain", [1], vec![f32::NAN]), "NaN"),
        (Tensor::new("brain", [1], vec![0_i32]), "has integers"),
    ] {
        let mut tensors = list_initial_tensors();
        tensors[1] = tensor;
        assert!(open_new(&tensors, None).contains(expected), "{expected}");
    }
    assert!(open_new(&list_initial_tensors(), Some("trust.toml")).contains("other files"));
    let as_simulation = Training::open(run.directory.path(), &run.schema, None, None);
    assert!(matches!(as_simulation, Err(LineageError::OtherTask(_))));
    for (learning_rate, momentum) in [(0.0, 0.0), (f64::NAN, 0.0), (1.0, 1.0)] {
        let result = (run.training).record_configuration(
            Optimizer::FedAvg {
                learning_rate,
                momentum,
            },
            "",
        );
        assert!(matches!(result, Err(LineageError::InvalidOptimizer(_))));
    }
    assert_eq!(run.reopen().unwrap().optimizer(), ADAM);
}
