//! A lineage through a change of its schema.

use super::*;
use onesum_training::ReshapeReport;

const SMALL: [(&str, &[usize]); 2] = [("head", &[2, 3]), ("words", &[3, 2])];
/// One tensor grows along its last axis, one along its first, and one is new.
const LARGE: [(&str, &[usize]); 3] = [("head", &[2, 5]), ("words", &[5, 2]), ("bias", &[2])];
const NEW_VALUE: f32 = 7.0;

fn build_float_schema(shapes: &[(&str, &[usize])]) -> Schema {
    let describe =
        |(name, shape): &(_, _)| json!({"name": name, "dtype": "float32", "shape": shape});
    let tensors = Vec::from_iter(shapes.iter().map(describe));
    let text = json!({"version": 3, "value_bits": 24, "max_weight": 1, "clip": 1, "noise_multiplier": 0, "tensors": tensors});
    Schema::from_json(&text.to_string()).unwrap()
}

/// `compute_value` gets an element's index in the first axis and in the last.
fn build_tensors(
    shapes: &[(&str, &[usize])],
    compute_value: impl Fn(usize, usize) -> f32,
) -> Vec<Tensor<'static>> {
    let build = |&(name, shape): &(&str, &[usize])| {
        let (count, width) = (shape.iter().product(), shape[shape.len() - 1]);
        let values = (0..count).map(|index| compute_value(index / width, index % width));
        Tensor::new(name, shape, Vec::from_iter(values))
    };
    shapes.iter().map(build).collect()
}

/// The frozen tensor `letters` has `letters`.
fn build_model(shapes: &[(&str, &[usize])], value: f32, letters: &[i64]) -> ModelFile {
    let mut tensors = build_tensors(shapes, |_, _| value);
    tensors.push(Tensor::new("letters", [letters.len()], letters));
    ModelFile::from_tensors(&tensors, "").unwrap()
}

fn build_template() -> ModelFile {
    build_model(&LARGE, NEW_VALUE, &[0, 0, 30])
}

fn read_floats(model: &ModelFile, name: &str) -> Vec<f32> {
    match read_values(model, name) {
        Values::Float32(values) => values.into_owned(),
        values => panic!("unexpected type {}", values.dtype()),
    }
}

fn compute_element_change(round: u64, row: usize, column: usize) -> f32 {
    compute_change(RoundNumber(round), 5 * row + column)
}

impl Run {
    /// The task has `LARGE` from round 3 on.
    fn before_reshape() -> Self {
        let mut run = Self::with_model(
            ADAM,
            build_float_schema(&SMALL),
            &build_model(&SMALL, 1.0, &[10, 20]),
        );
        run.reshape_task(3, &LARGE);
        run.train_shapes(&SMALL);
        run
    }

    fn reshape_task(&mut self, first_round: u64, shapes: &[(&str, &[usize])]) {
        let schema = build_float_schema(shapes);
        self.fixture = self.fixture.reshape_task(first_round, |spec| {
            (spec.dimension, spec.value_type) = (schema.dimension() as u32, schema.value_type());
            spec.schema_digest = Some(schema.digest());
        });
    }

    fn record_shapes(
        &mut self,
        shapes: &[(&str, &[usize])],
        model: &ModelFile,
    ) -> Result<(), LineageError> {
        let round = self.training.next_round().unwrap().0;
        let change = build_tensors(shapes, |row, column| {
            compute_element_change(round, row, column)
        });
        let (outcome, sum) = self.publish_change(&build_float_schema(shapes), &change, model);
        self.record_outcome(outcome, Some(&sum))
    }

    fn find_model(&self, shapes: &[(&str, &[usize])]) -> Option<ModelFile> {
        self.training
            .find_published_model(build_float_schema(shapes).digest())
            .cloned()
    }

    fn train_shapes(&mut self, shapes: &[(&str, &[usize])]) {
        self.record_shapes(shapes, &self.find_model(shapes).unwrap())
            .unwrap();
    }

    fn record_growth(&mut self) {
        (self
            .training
            .record_reshape(&build_float_schema(&LARGE), Some(&build_template())))
        .unwrap();
    }
}

/// Applies Adam to one weight, with one step for each of `changes`.
fn compute_adam(mut weight: f64, changes: impl Iterator<Item = f32>) -> f64 {
    let (mut first, mut second) = (0.0, 0.0);
    for (step, change) in (1..).zip(changes.map(f64::from)) {
        (first, second) = (
            0.9 * first + 0.1 * change,
            0.99 * second + 0.01 * change * change,
        );
        let scale = (second / (1.0 - 0.99_f64.powi(step))).sqrt() + 1e-7;
        weight += 0.1 * first / (1.0 - 0.9_f64.powi(step)) / scale;
    }
    weight
}

#[test]
fn weights_and_moments_keep_their_indexes_and_a_late_sum_of_the_old_schema_counts() {
    let mut run = Run::before_reshape();
    assert!(run.find_model(&LARGE).is_none());
    run.record_growth();
    let early_model = run.find_model(&LARGE).unwrap();
    run.train_shapes(&SMALL);
    run.record_shapes(&LARGE, &early_model).unwrap();
    run.train_shapes(&LARGE);

    let model = run.training.model();
    assert_eq!(read_values(model, "letters"), vec![10_i64, 20, 30].into());
    for (tensor_index, (name, shape)) in LARGE.into_iter().enumerate() {
        let (old_shape, width) = (SMALL.get(tensor_index), shape[shape.len() - 1]);
        for (index, actual) in read_floats(model, name).into_iter().enumerate() {
            let (row, column) = (index / width, index % width);
            let is_old = old_shape.is_some_and(|(_, shape)| row < shape[0] && column < shape[1]);
            let changes = (if old_shape.is_some() { 1 } else { 3 }..=4).map(|round| {
                match is_old || round >= 3 {
                    true => compute_element_change(round, row, column),
                    false => 0.0,
                }
            });
            let expected = compute_adam(if is_old { 1.0 } else { NEW_VALUE.into() }, changes);
            assert!(
                (f64::from(actual) - expected).abs() < 1e-4,
                "{name}[{index}] is {actual}; expected {expected}"
            );
        }
    }

    let expected = ReshapeReport {
        first_round: Some(RoundNumber(3)),
        schema_digest: build_float_schema(&LARGE).digest(),
        added_count: 4 + 4 + 2 + 1,
        removed_count: 0,
    };
    let report = run.verify().unwrap();
    assert_eq!(
        (report.sum_count, report.reshapes),
        (4, vec![expected.clone()])
    );
    let report = run
        .verify_with(&early_model, VerifyOptions::default())
        .unwrap();
    assert_eq!(
        (report.sum_count, report.reshapes),
        (
            1,
            vec![ReshapeReport {
                first_round: None,
                ..expected
            }]
        )
    );
}

#[test]
fn a_restart_at_any_step_of_a_reshape_gives_the_same_model() {
    let train = |restart: fn(&mut Run)| {
        let mut run = Run::before_reshape();
        run.record_growth();
        for shapes in [&SMALL[..], &LARGE, &LARGE] {
            restart(&mut run);
            run.train_shapes(shapes);
        }
        run.training.model().digest()
    };
    let expected = train(|_| {});
    let restart_from_checkpoint = |run: &mut Run| {
        // Only a replay reads it.
        let _absent = fs::remove_file(run.directory.path().join("rounds/1.sum"));
        run.training = run.reopen().unwrap();
    };
    assert_eq!(train(restart_from_checkpoint), expected);
    let replay_without_specs = |run: &mut Run| {
        fs::remove_file(run.directory.path().join("checkpoint.bin")).unwrap();
        let trust = run.fixture.trust.for_versions(&[]).unwrap();
        run.training =
            Training::open(run.directory.path(), &run.schema, Some(&trust), None).unwrap();
    };
    assert_eq!(train(replay_without_specs), expected);
}

#[test]
fn only_a_certified_sum_of_the_new_schema_removes_a_value() {
    let narrow: [(&str, &[usize]); 1] = [("head", &[2, 2])];
    let (mut expected, mut run) = (Run::before_reshape(), Run::before_reshape());
    (run.training
        .record_reshape(&build_float_schema(&narrow), None))
    .unwrap();
    for run in [&mut expected, &mut run] {
        run.train_shapes(&SMALL);
    }
    assert_eq!(
        run.training.model().digest(),
        expected.training.model().digest()
    );

    // A tensor that leaves the schema is frozen.
    run.reshape_task(3, &narrow);
    run.train_shapes(&narrow);
    let [words, expected_words] =
        [&run, &expected].map(|run| read_floats(run.training.model(), "words"));
    assert_eq!(words, expected_words);
    let reshape = run.verify().unwrap().reshapes.remove(0);
    assert_eq!((reshape.added_count, reshape.removed_count), (0, 2));
}

#[test]
fn new_values_are_zero_without_a_template() {
    let mut run = Run::before_reshape();
    (run.training
        .record_reshape(&build_float_schema(&LARGE), None))
    .unwrap();
    let (model, old_words) = (
        run.find_model(&LARGE).unwrap(),
        read_floats(run.training.model(), "words"),
    );
    assert_eq!(
        read_floats(&model, "words"),
        [old_words, vec![0.0; 4]].concat()
    );
    assert_eq!(read_floats(&model, "bias"), [0.0; 2]);
    assert_eq!(read_values(&model, "letters"), vec![10_i64, 20].into());
}

#[test]
fn a_zero_template_takes_no_tensor_or_type_from_a_reshape_without_a_sum() {
    let mut run = Run::before_reshape();
    let abandoned = [SMALL[0], SMALL[1], ("bias", &[2]), ("unused", &[9])];
    let mut tensors = build_tensors(&abandoned, |_, _| 0.0);
    tensors[2] = Tensor::new("bias", [2], vec![0_f64; 2]);
    let template = ModelFile::from_tensors(&tensors, "").unwrap();
    (run.training
        .record_reshape(&build_float_schema(&abandoned), Some(&template)))
    .unwrap();
    let model = (run.training)
        .record_reshape(&build_float_schema(&LARGE), None)
        .unwrap();
    let names =
        Vec::from_iter((model.parse_tensors().unwrap().into_iter()).map(|tensor| tensor.name));
    assert_eq!(names, ["bias", "head", "letters", "words"]);
    assert_eq!(read_floats(&model, "bias"), [0.0; 2]);
}

#[test]
fn a_zero_template_removes_no_tensor_that_an_earlier_pending_reshape_trains() {
    let narrow: [(&str, &[usize]); 1] = [("head", &[2, 2])];
    for restart in [
        Restart::Never,
        Restart::WithCheckpoint,
        Restart::WithoutCheckpoint,
    ] {
        let mut run = Run::before_reshape();
        let [_, early_model] = [&LARGE[..], &narrow].map(|shapes| {
            (run.training)
                .record_reshape(&build_float_schema(shapes), None)
                .unwrap()
        });
        run.train_shapes(&SMALL);
        run.record_and_restart(restart, |run| run.train_shapes(&LARGE));
        let expected = ["bias", "words"].map(|name| read_floats(run.training.model(), name));
        assert!(run.find_model(&narrow).is_none());
        (run.training
            .record_reshape(&build_float_schema(&narrow), None))
        .unwrap();
        run.reshape_task(4, &narrow);
        run.record_shapes(&narrow, &early_model).unwrap();
        let actual = ["bias", "words"].map(|name| read_floats(run.training.model(), name));
        assert_eq!(actual, expected);
        assert_eq!(run.verify().unwrap().sum_count, 4);
    }
}

#[test]
fn an_unusable_template_or_a_sum_of_an_unknown_schema_changes_nothing() {
    let (mut run, schema) = (Run::before_reshape(), build_float_schema(&LARGE));
    let mut wide = build_tensors(&LARGE, |_, _| 0.0);
    wide[0] = Tensor::new("head", [2, 5], vec![0_f64; 10]);
    for (template, expected) in [
        (build_model(&SMALL, 0.0, &[]), "\"head\" has another shape"),
        (build_model(&LARGE[..2], 0.0, &[]), "\"bias\" is missing"),
        (build_model(&LARGE, f32::NAN, &[]), "NaN"),
        (
            build_model(&[("head", &[10])], 0.0, &[]),
            "from float32 [2, 3] to float32 [10]",
        ),
        (
            ModelFile::from_tensors(&wide, "").unwrap(),
            "from float32 [2, 3] to float64 [2, 5]",
        ),
    ] {
        let error = run
            .training
            .record_reshape(&schema, Some(&template))
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    run.train_shapes(&SMALL);
    let error = run.record_shapes(&LARGE, &run.training.model().clone());
    assert!(matches!(error, Err(LineageError::Schema(_))), "{error:?}");
    run.training = run.reopen().unwrap();
    assert!(run.find_model(&LARGE).is_none());
    assert_eq!(run.verify().unwrap().sum_count, 2);
}

#[test]
fn an_altered_or_omitted_reshape_is_named() {
    let mut run = Run::before_reshape();
    run.record_growth();
    run.train_shapes(&SMALL);
    run.train_shapes(&LARGE);
    assert!(matches!(
        run.verify_edited(|steps| drop(steps.remove(3))),
        LineageError::Schema(_)
    ));

    let other = build_model(&LARGE, 8.0, &[0, 0, 30]);
    let write_template = |digest| {
        let path = run
            .directory
            .path()
            .join(format!("template-{digest}.safetensors"));
        fs::write(path, other.as_bytes()).unwrap();
    };
    write_template(other.digest());
    let error = run.verify_edited(|steps| steps[3]["template_digest"] = json!(other.digest()));
    assert!(
        matches!(
            error,
            LineageError::ForeignModel {
                round: RoundNumber(3),
                ..
            }
        ),
        "{error}"
    );
    write_template(build_template().digest());
    let error = run.verify().unwrap_err();
    assert!(
        format!("{error}").contains("do not have the digest"),
        "{error}"
    );
}

/// What a kill leaves of the writes of the latest step.
#[derive(Clone, Copy, Debug)]
enum Restart {
    Never,
    WithCheckpoint,
    WithPreviousCheckpoint,
    WithoutCheckpoint,
}

impl Run {
    fn record_and_restart(&mut self, restart: Restart, record: impl FnOnce(&mut Self)) {
        let path = self.directory.path().join("checkpoint.bin");
        let previous = fs::read(&path).unwrap_or_default();
        record(self);
        match restart {
            Restart::Never => return,
            Restart::WithCheckpoint => {}
            Restart::WithPreviousCheckpoint => fs::write(&path, previous).unwrap(),
            Restart::WithoutCheckpoint => fs::remove_file(&path).unwrap(),
        }
        self.training = self.reopen().unwrap();
    }

    fn record_template(&mut self, shapes: &[(&str, &[usize])]) {
        let template = build_model(shapes, NEW_VALUE, &[0, 0]);
        (self
            .training
            .record_reshape(&build_float_schema(shapes), Some(&template)))
        .unwrap();
    }

    /// Gives the task `shapes` from the next round on, and trains that round.
    fn train_reshaped(&mut self, shapes: &[(&str, &[usize])]) {
        self.reshape_task(self.training.next_round().unwrap().0, shapes);
        self.train_shapes(shapes);
    }
}

#[test]
fn each_sum_reaches_its_own_elements_through_two_pending_reshapes_and_a_recovery() {
    const MEDIUM: [(&str, &[usize]); 2] = [("head", &[2, 3]), ("words", &[4, 2])];
    /// It has the digest of `SMALL`.
    const SHUFFLED: [(&str, &[usize]); 2] = [SMALL[1], SMALL[0]];
    const RECOVERED: u64 = 1_000_000_001;
    let steps: [fn(&mut Run); 13] = [
        |run| run.record_template(&MEDIUM),
        |run| run.record_template(&LARGE),
        |run| run.train_reshaped(&MEDIUM),
        |run| run.train_reshaped(&LARGE),
        Run::record_recovery,
        |run| run.record_template(&SHUFFLED),
        |run| run.train_reshaped(&SMALL),
        |run| run.train_shapes(&SMALL),
        |run| run.record_template(&MEDIUM),
        |run| run.record_template(&LARGE),
        |run| run.train_reshaped(&MEDIUM),
        |run| run.train_reshaped(&LARGE),
        |run| run.train_shapes(&LARGE),
    ];
    type Shapes<'a> = &'a [(&'a str, &'a [usize])];
    let sums: [(u64, Shapes); 8] = [
        (1, &SMALL),
        (2, &MEDIUM),
        (3, &LARGE),
        (RECOVERED, &SMALL),
        (RECOVERED + 1, &SMALL),
        (RECOVERED + 2, &MEDIUM),
        (RECOVERED + 3, &LARGE),
        (RECOVERED + 4, &LARGE),
    ];
    for restart in [
        Restart::Never,
        Restart::WithCheckpoint,
        Restart::WithPreviousCheckpoint,
        Restart::WithoutCheckpoint,
    ] {
        let model = build_model(&SMALL, NEW_VALUE, &[10, 20]);
        let mut run = Run::with_model(MOMENTUM, build_float_schema(&SMALL), &model);
        run.train_shapes(&SMALL);
        steps
            .iter()
            .for_each(|step| run.record_and_restart(restart, step));
        for (name, shape) in LARGE {
            let width = shape[shape.len() - 1];
            for (index, actual) in read_floats(run.training.model(), name)
                .into_iter()
                .enumerate()
            {
                let (row, column) = (index / width, index % width);
                let has_element = |&(other, shape): &(&str, &[usize])| {
                    other == name && row < shape[0] && column < shape[shape.len() - 1]
                };
                let (mut expected, mut moment) = (NEW_VALUE, 0.0);
                for (round, _) in sums
                    .iter()
                    .filter(|(_, shapes)| shapes.iter().any(has_element))
                {
                    moment = 0.9 * moment + compute_element_change(*round, row, column);
                    expected += 0.5 * moment;
                }
                assert!(
                    (actual - expected).abs() < 1e-4,
                    "{restart:?}: {name}[{index}] is {actual}; expected {expected}"
                );
            }
        }
        assert_eq!(run.verify().unwrap().sum_count, 8);
    }
}

#[test]
fn an_element_that_a_reshape_removes_without_a_recovery_starts_anew() {
    let mut run = Run::before_reshape();
    run.record_recovery();
    for shapes in [&LARGE[..], &SMALL] {
        run.record_template(shapes);
        run.train_reshaped(shapes);
    }
    run.record_template(&LARGE);
    assert_eq!(
        read_floats(&run.find_model(&LARGE).unwrap(), "bias"),
        [NEW_VALUE; 2]
    );
}

#[test]
fn no_template_enters_a_model_or_a_round_unreported() {
    let mut run = Run::before_reshape();
    let template = build_model(&SMALL, 0.0, &[0, 0, 30]);
    let error = run
        .training
        .record_reshape(&run.schema, Some(&template))
        .unwrap_err();
    assert!(error.to_string().contains("already has"), "{error}");

    // The task never gets this schema.
    run.record_growth();
    run.record_shapes(&SMALL, &run.find_model(&LARGE).unwrap())
        .unwrap();
    let reshapes = run.verify().unwrap().reshapes;
    let reported = Vec::from_iter(
        reshapes
            .iter()
            .map(|reshape| (reshape.first_round, reshape.added_count)),
    );
    assert_eq!(reported, [(Some(RoundNumber(2)), 11)]);
}
