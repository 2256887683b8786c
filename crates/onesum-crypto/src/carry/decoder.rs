//! Recovers the carries of a run's sum from its syndrome, in variable time.

use super::{
    CODE_LENGTH, CODE_PRIME, MODULUS, compute_syndrome, get_twiddles, multiply_symbol_rows,
    reduce_wide, reduce_word, reverse_index,
};

/// Returns the carries that, times `2^slot_bits` and added to `digits`, give a run with `syndrome`.
/// Returns `None` if no carries of total magnitude at most `syndrome.len()` do.
pub(crate) fn find_carries(digits: &[i64], slot_bits: u32, syndrome: &[u32]) -> Option<Vec<i32>> {
    let inverse_radix = invert_symbol(CODE_PRIME.raise_to_power(2, slot_bits));
    let power_sums = Vec::from_iter(
        (syndrome
            .iter()
            .zip(compute_syndrome(digits, syndrome.len()).iter()))
        .map(|(expected, actual)| multiply_symbols(expected + MODULUS - actual, inverse_radix)),
    );
    let mut carries = vec![0_i32; digits.len()];
    if power_sums.iter().all(|sum| *sum == 0) {
        return Some(carries);
    }
    let locator = find_recurrence(&expand_quotient(&power_sums)[1..]);
    for (exponent, root) in list_roots(&locator) {
        // The root is the inverse of sign * 3^index, and -1 is 3^CODE_LENGTH.
        let position = (2 * CODE_LENGTH - exponent) % (2 * CODE_LENGTH);
        let sign = if position < CODE_LENGTH { 1 } else { -1 };
        *carries.get_mut(position % CODE_LENGTH)? += sign * count_multiplicity(&locator, root);
    }
    let weight: usize = carries
        .iter()
        .map(|carry| carry.unsigned_abs() as usize)
        .sum();
    (weight <= syndrome.len() && *compute_syndrome(&carries, syndrome.len()) == *power_sums)
        .then_some(carries)
}

/// Returns `2T + 1` terms of `locator(-X) / locator(X) = exp(2 * sum(S_k * X^k / k))`, over odd `k`.
fn expand_quotient(power_sums: &[u32]) -> Vec<u32> {
    let reversed_sums = Vec::from_iter(power_sums.iter().rev().copied());
    let (mut terms, mut terms_by_parity) = (vec![1], [vec![1], Vec::new()]);
    for index in 1..=2 * power_sums.len() {
        let earlier_terms = &terms_by_parity[(index - 1) % 2];
        let sums = &reversed_sums[power_sums.len() - earlier_terms.len()..];
        let term = multiply_symbols(
            2 * multiply_symbol_rows(earlier_terms, sums),
            invert_symbol(index as u32),
        );
        terms.push(term);
        terms_by_parity[index % 2].push(term);
    }
    terms
}

/// Returns the connection polynomial of `terms`, by the Berlekamp-Massey algorithm.
fn find_recurrence(terms: &[u32]) -> Vec<u32> {
    let reversed_terms = Vec::from_iter(terms.iter().rev().copied());
    let (mut current, mut previous) = (vec![1], vec![1]);
    let (mut shift, mut previous_inverse) = (0, 1);
    for index in 0..terms.len() {
        shift += 1;
        let discrepancy =
            multiply_symbol_rows(&current, &reversed_terms[terms.len() - 1 - index..]);
        if discrepancy == 0 {
            continue;
        }
        let factor = MODULUS - multiply_symbols(discrepancy, previous_inverse);
        let mut next = current.clone();
        next.resize(current.len().max(previous.len() + shift), 0);
        for (coefficient, term) in next[shift..].iter_mut().zip(&previous) {
            *coefficient =
                reduce_wide(u64::from(*coefficient) + u64::from(factor) * u64::from(*term));
        }
        if next.len() > current.len() {
            (previous, previous_inverse, shift) = (current, invert_symbol(discrepancy), 0);
        }
        current = next;
    }
    current
}

/// Returns `(exponent, 3^exponent)` for each nonzero root of `polynomial`.
fn list_roots(polynomial: &[u32]) -> Vec<(usize, u32)> {
    let mut roots = Vec::new();
    for (offset, step) in [(1, 1), (2, CODE_PRIME.root)] {
        let (mut values, mut power) = (vec![0; CODE_LENGTH], 1);
        for (value, coefficient) in values.iter_mut().zip(polynomial) {
            *value = multiply_symbols(*coefficient, power);
            power = multiply_symbols(power, step);
        }
        get_twiddles().transform_forward(&mut values);
        for index in (0..CODE_LENGTH).filter(|index| reduce_word(values[*index]) == 0) {
            let exponent = 2 * reverse_index(index) + offset;
            roots.push((
                exponent,
                CODE_PRIME.raise_to_power(CODE_PRIME.root, exponent as u32),
            ));
        }
    }
    roots
}

/// Counts the derivatives that vanish at `root`. The degree is below the characteristic.
fn count_multiplicity(polynomial: &[u32], root: u32) -> i32 {
    let mut powers = vec![1];
    while powers.len() < polynomial.len() {
        let step = multiply_symbols(powers[powers.len() - 1], root);
        let start = powers.len();
        powers.extend_from_within(..);
        for power in &mut powers[start..] {
            *power = multiply_symbols(*power, step);
        }
    }
    let (mut derivative, mut multiplicity) = (polynomial.to_vec(), 0);
    while !derivative.is_empty() && multiply_symbol_rows(&derivative, &powers) == 0 {
        derivative = (derivative[1..].iter().zip(1..))
            .map(|(term, exponent)| multiply_symbols(*term, exponent))
            .collect();
        multiplicity += 1;
    }
    multiplicity
}

fn multiply_symbols(left: u32, right: u32) -> u32 {
    reduce_wide(u64::from(left) * u64::from(right))
}

fn invert_symbol(symbol: u32) -> u32 {
    CODE_PRIME.raise_to_power(symbol, MODULUS - 2)
}
