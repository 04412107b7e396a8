# The numerics profile

## Problem

Holders vote on digests, so one differing bit stops a commit. With `ATEN_CPU_CAPABILITY=avx2` and one intra-op
thread, PyTorch's own kernels run the same instructions everywhere. Its bundled libraries do not: MKL and oneDNN
select code by CPU model, and MKL's `sqrt` differed between CPUs even in its portable mode.

## Options

| Option | Result |
|---|---|
| Pin the settings, with `MKL_CBWR=COMPATIBLE` (commit `03fc788`) | 25 GFLOP/s against 113. `sqrt`, and so plain Adam, still differs |
| Override operators in Python through `torch.library` | An 8 x 8 `mm` takes 5.1 us against 2.1. Convolution and fused attention call BLAS directly, not `mm`, so each needs a rewrite with its backward pass |
| A C++ extension that registers ATen kernels | Not built: the same coverage gap, and PyTorch in the build environment |
| Load a BLAS ahead of PyTorch, as `LD_PRELOAD` does | Not built: it cannot work once the user has imported `torch` |
| **Rebind libtorch_cpu.so's linkage table** | No overhead per call. Covers every operator, forward and backward, in every thread. Needs no PyTorch header |

The plan was the Python overrides. `readelf -r libtorch_cpu.so` changed it: although MKL is linked in statically,
every call to `sgemm_`, `vmsSqrt` and the rest goes through the procedure linkage table. Replacing those functions
made convolutions, recurrent layers, attention and the unfused optimizers portable with no code for any of them.

The price is a dependence on how the wheel is linked. The PyTorch version is pinned, activation fails with nothing
changed if an entry is missing, and the fingerprint checks the results. The CUDA 13.0 wheel of 2.13.0 has the
same entries and source revision. Only its symbol tables were inspected; it was not run.

## Element-wise functions

MKL's vector math goes to the SLEEF that PyTorch already contains. Microseconds for 100,000 float32 values, half
of them negative:

| | `exp` | `tanh` | `erf` | `sqrt` | `log` | `silu`, 50,000 strided |
|---|---|---|---|---|---|---|
| MKL and glibc | 96 | 275 | 210 | 1,076 | 1,243 | 202 |
| Profile | 62 | 239 | 220 | 22 | 113 | 380 |

MKL's `sqrt` and `log` are probably slowed by the negative inputs.

Remainder loops and strided inputs call the C library, which would have tied a log to the glibc that wrote it.
Those calls go to SLEEF too. The first attempt looked up SLEEF's scalar functions, which the wheel does not
export, so the scalar forms use one lane of the vector function. That is the 1.9 times in the last column.

SLEEF has no `erfinv`; three Halley iterations give it. `orthogonal_` needs LAPACK's QR, which is replaced by
Householder's method in Python.

## Which operators to refuse

A list of known bad operators fails open, so there is a list of good ones. It comes from running PyTorch's own
operator samples natively and under two emulated CPUs. Of 484 operators in the first run, 15 differed: 11 from LAPACK,
3 from MKL's FFT, and `_ctc_loss`, whose cause was not traced. Other LAPACK operators agreed, on samples
too small to prove anything, so they are excluded by name, with FBGEMM's.

- The first list refused `promote_types`, which computes no values. Views and queries are now exempt.
- PyTorch's samples alone missed sparse embeddings, packed sequences, sampling and the fused inference kernels.
  The layer workloads cover them.
- `grid_sampler_2d` crashes qemu 7.2, so it is unverified and refused. Running the samples in forked children to
  survive such crashes deadlocked under qemu.

Emulation checks vendor and feature dispatch. It does not run on Intel silicon, which the fingerprint covers at join.
