# `--mean` could overwrite a device's key

**Found** by a model-run test of the command line. `result --mean device.json` replaced the device file, and exited with 0.

## Cause

Unlike `--receipt` and `--output`, the option replaced any file.

## Fix

`result` and `verify` replace only an empty file or a safetensors file, and check that before any download.

## Tests

`safetensors_files_go_through_a_round_with_noise_and_metrics`.

## Cost

An existing mean is read once before it is replaced.
