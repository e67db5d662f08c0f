# The fuzz targets do not compile

**Fixed.** `accumulate_groups` had come to return a value, and `fuzz/src/lib.rs` had not followed. Nothing noticed, because `fuzz/` is a workspace of its own that CI never built.

Found by the outside review of `010f926`.

The call is mended, and `test.sh` now runs `cargo check` on the targets, on the stable toolchain and without libFuzzer's C++. That is the test.
From nothing it costs CI about a minute on three cores, and 440 MB in `target/fuzz`.
