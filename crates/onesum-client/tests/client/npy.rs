//! Updates as NumPy writes them, and files that are not updates.

use onesum_client::npy::{encode_sum, read_sum, read_update};
use onesum_protocol::testing::{Fixture, generate_mutants};
use tempfile::NamedTempFile;

fn encode_file(descr: &str, fortran_order: &str, shape: &str, data: &[u8]) -> Vec<u8> {
    let header =
        format!("{{'descr': {descr}, 'fortran_order': {fortran_order}, 'shape': {shape}, }}\n");
    [
        b"\x93NUMPY\x01\x00",
        &(header.len() as u16).to_le_bytes()[..],
        header.as_bytes(),
        data,
    ]
    .concat()
}

fn write_file(bytes: &[u8]) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    file
}

fn read(bytes: &[u8], dimension: usize, value_bits: u32) -> Result<Vec<i32>, String> {
    let fixture = Fixture::with_legacy_parameters(|parameters| {
        (parameters.dimension, parameters.value_bits) = (dimension as u32, value_bits);
    });
    read_update(write_file(bytes).path(), &fixture.trust.task).map_err(|error| error.to_string())
}

#[test]
fn every_integer_type_and_byte_order_gives_the_same_values() {
    for (kind, values) in [('i', [-128_i64, 0, 127]), ('u', [0, 128, 255])] {
        for size in [1, 2, 4, 8] {
            let little: Vec<u8> = values
                .iter()
                .flat_map(|value| value.to_le_bytes()[..size].to_vec())
                .collect();
            let big: Vec<u8> = values
                .iter()
                .flat_map(|value| value.to_be_bytes()[8 - size..].to_vec())
                .collect();
            for (order, data) in [('<', little), ('>', big)] {
                let order = if size == 1 { '|' } else { order };
                let file = encode_file(&format!("'{order}{kind}{size}'"), "False", "(3,)", &data);
                assert_eq!(
                    read(&file, 3, 32).unwrap(),
                    values.map(|value| value as i32)
                );
            }
        }
    }
}

#[test]
fn any_shape_and_memory_order_is_flattened_in_c_order() {
    let expected: Vec<i32> = (0..12).collect();
    let c_order: Vec<u8> = (0..12).collect();
    let fortran_order = [0, 6, 2, 8, 4, 10, 1, 7, 3, 9, 5, 11];
    assert_eq!(
        read(
            &encode_file("'|i1'", "False", "(2, 3, 2)", &c_order),
            12,
            32
        )
        .unwrap(),
        expected
    );
    assert_eq!(
        read(
            &encode_file("'|i1'", "True", "(2, 3, 2)", &fortran_order),
            12,
            32
        )
        .unwrap(),
        expected
    );
    assert_eq!(
        read(
            &encode_file("'|i1'", "True", "(2, 3)", &[0, 3, 1, 4, 2, 5]),
            6,
            32
        )
        .unwrap(),
        expected[..6]
    );
    assert_eq!(
        read(&encode_file("'|i1'", "False", "()", &[9]), 1, 32).unwrap(),
        [9]
    );
}

#[test]
fn a_value_out_of_range_is_reported_by_its_c_order_index() {
    for (value, value_bits, range) in [
        (1_i64 << 31, 32, "-2147483648..=2147483647"),
        (1 << 32, 8, "-128..=127"),
        (-129, 8, "-128..=127"),
    ] {
        let data: Vec<u8> = [0, value, 0, 0]
            .into_iter()
            .flat_map(i64::to_le_bytes)
            .collect();
        let message = read(
            &encode_file("'<i8'", "True", "(2, 2)", &data),
            4,
            value_bits,
        )
        .unwrap_err();
        assert!(
            message.contains(&format!("index 2 is outside the task's range {range}")),
            "{message}"
        );
    }
    read(&encode_file("'<u4'", "False", "(1,)", &[255; 4]), 1, 32).unwrap_err();
}

#[test]
fn other_files_get_a_specific_error() {
    let nested = format!("{}{}", "(".repeat(200), ")".repeat(200));
    for (file, expected) in [
        (
            encode_file("'<f4'", "False", "(2,)", &[0; 8]),
            "holds floats",
        ),
        (
            encode_file("'|b1'", "False", "(2,)", &[0; 2]),
            "expected integers",
        ),
        (
            encode_file("'|O'", "False", "(2,)", b"pickle"),
            "expected integers",
        ),
        (
            encode_file("[('a', '<i4')]", "False", "(2,)", &[0; 8]),
            "expected integers",
        ),
        (
            encode_file("'<i4'", "False", "(3,)", &[0; 12]),
            "it has 3 values, but the task's dimension is 2",
        ),
        (
            encode_file("'<i4'", "False", "(100000,)", &[0; 400_000]),
            "it has 100000 values",
        ),
        (
            encode_file("'<i4'", "False", "(2,)", &[0; 7]),
            "it has 7 bytes of data; its header describes 8",
        ),
        (
            encode_file("'<i4'", "False", "(2,)", &[0; 9]),
            "its header describes 8",
        ),
        (
            encode_file("'<i4'", "False", &nested, &[]),
            "does not describe a plain array",
        ),
        (
            b"\x93NUMPY\x02\x00\xff\xff\xff\xff{".to_vec(),
            "truncated or too long",
        ),
        (b"1,2\n".to_vec(), "not a NumPy .npy file"),
        (Vec::new(), "not a NumPy .npy file"),
    ] {
        let message = read(&file, 2, 32).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_sum_is_a_one_dimensional_int64_array() {
    let values = [i64::MIN, -1, i64::MAX];
    let encoded = encode_sum(&values);
    assert!(encoded.ends_with(values.map(i64::to_le_bytes).as_flattened()));
    assert_eq!(read_sum(write_file(&encoded).path(), 3).unwrap(), values);
    for (descr, shape) in [("'<u8'", "(3,)"), ("'<i8'", "(3, 1)")] {
        let file = write_file(&encode_file(descr, "False", shape, &[0; 24]));
        assert!(
            read_sum(file.path(), 3)
                .unwrap_err()
                .to_string()
                .contains("one-dimensional int64")
        );
    }
}

#[test]
fn a_mutated_file_is_refused_or_has_the_dimension() {
    let original = encode_file("'>i2'", "True", "(2, 3)", &[1; 12]);
    let accepted_count = generate_mutants(&original, 5_000)
        .filter_map(|bytes| read(&bytes, 6, 16).ok())
        .inspect(|values| assert_eq!(values.len(), 6))
        .count();
    assert!((1..2_500).contains(&accepted_count), "{accepted_count}");
}
