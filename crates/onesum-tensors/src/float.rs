//! Clipping and unbiased stochastic rounding. The inner loop has no branch, so it vectorizes.

use half::slice::HalfFloatSliceExt;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

/// Values per block. A block's buffers fit the level 1 cache.
const BLOCK_LENGTH: usize = 1024;

/// Adding 1.5 * 2^52 rounds to the nearest integer, and leaves it in the low bits of the mantissa.
/// `f64::round` is a library call on baseline x86-64.
const ROUNDING_OFFSET: f64 = 6_755_399_441_055_744.0;

const DITHER_SCALE: f64 = 1.0 / 4_294_967_296.0;

/// Maps `-clip..=clip` to integers of at most `max_level` in magnitude.
pub(crate) struct Quantizer<'a> {
    pub(crate) clip: f64,
    /// Integer steps per unit, with the weight and the norm clipping applied.
    pub(crate) scale: f64,
    pub(crate) max_level: f64,
    pub(crate) rng: &'a mut Xoshiro256PlusPlus,
}

/// The index of a NaN or an infinity.
pub(crate) struct NotFinite(pub(crate) usize);

impl Quantizer<'_> {
    /// Fills `output`, and returns how many values were clipped.
    pub(crate) fn quantize<T: Copy + Into<f64>>(
        &mut self,
        input: &[T],
        output: &mut [i32],
    ) -> Result<usize, NotFinite> {
        let mut random = [0_i32; BLOCK_LENGTH];
        let mut clipped_count = 0;
        for (block_index, (input, output)) in input
            .chunks(BLOCK_LENGTH)
            .zip(output.chunks_mut(BLOCK_LENGTH))
            .enumerate()
        {
            self.rng.fill(&mut random[..input.len()]);
            let outlier_count = self.quantize_block(input, &random, output);
            clipped_count += check_finite(input, outlier_count)
                .map_err(|NotFinite(index)| NotFinite(block_index * BLOCK_LENGTH + index))?;
        }
        Ok(clipped_count)
    }

    /// Like [`Self::quantize`]. Converting a slice at a time uses the processor's instructions.
    pub(crate) fn quantize_halves<T>(
        &mut self,
        input: &[T],
        output: &mut [i32],
    ) -> Result<usize, NotFinite>
    where
        [T]: HalfFloatSliceExt,
    {
        let mut widened = [0_f32; BLOCK_LENGTH];
        let mut clipped_count = 0;
        for (block_index, (input, output)) in input
            .chunks(BLOCK_LENGTH)
            .zip(output.chunks_mut(BLOCK_LENGTH))
            .enumerate()
        {
            let widened = &mut widened[..input.len()];
            input.convert_to_f32_slice(widened);
            let result = self.quantize(widened, output);
            clipped_count +=
                result.map_err(|NotFinite(index)| NotFinite(block_index * BLOCK_LENGTH + index))?;
        }
        Ok(clipped_count)
    }

    /// Returns how many values are NaN or beyond the clip.
    fn quantize_block<T: Copy + Into<f64>>(
        &self,
        input: &[T],
        random: &[i32],
        output: &mut [i32],
    ) -> usize {
        let mut outlier_count = 0;
        for ((&value, &random), output) in input.iter().zip(random).zip(output) {
            let value: f64 = value.into();
            let clipped = clamp_magnitude(value, self.clip);
            outlier_count += usize::from(clipped != value);
            // Uniform on the open interval (-1/2, 1/2), so zero stays zero.
            let dither = (f64::from(random) + 0.5) * DITHER_SCALE;
            // Floating-point error could otherwise carry the largest level out of range.
            let level = clamp_magnitude(clipped * self.scale + dither, self.max_level);
            *output = (level + ROUNDING_OFFSET).to_bits() as i32;
        }
        outlier_count
    }
}

/// Writes `input` after clipping and scaling, and returns how many values were clipped.
pub(crate) fn scale_clipped<T: Copy + Into<f64>>(
    input: &[T],
    clip: f64,
    scale: f64,
    output: &mut [f64],
) -> Result<usize, NotFinite> {
    let mut outlier_count = 0;
    for (&value, output) in input.iter().zip(output) {
        let clipped = clamp_magnitude(value.into(), clip);
        outlier_count += usize::from(clipped != value.into());
        *output = clipped * scale;
    }
    check_finite(input, outlier_count)
}

/// Returns `outlier_count`, unless an outlier of `input` is NaN or infinite.
fn check_finite<T: Copy + Into<f64>>(
    input: &[T],
    outlier_count: usize,
) -> Result<usize, NotFinite> {
    if outlier_count > 0
        && let Some(index) = input.iter().position(|&value| !value.into().is_finite())
    {
        return Err(NotFinite(index));
    }
    Ok(outlier_count)
}

/// Returns the squared norm of `input` after clipping. A NaN counts as `clip`.
pub(crate) fn sum_clipped_squares<T: Copy + Into<f64>>(input: &[T], clip: f64) -> f64 {
    // Independent sums vectorize, and their fixed order gives every machine the same result.
    let mut sums = [0.0; 8];
    for chunk in input.chunks(sums.len()) {
        for (sum, &value) in sums.iter_mut().zip(chunk) {
            let clipped = clamp_magnitude(value.into(), clip);
            *sum += clipped * clipped;
        }
    }
    sums.iter().sum()
}

/// Unlike `f64::clamp`, this has no assertion and never returns NaN.
pub(crate) fn clamp_magnitude(value: f64, limit: f64) -> f64 {
    let value = if value < limit { value } else { limit };
    if value > -limit { value } else { -limit }
}
