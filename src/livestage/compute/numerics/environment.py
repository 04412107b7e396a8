"""Environment variables that PyTorch and OpenMP read once, before the first operator runs."""

import os

PROFILE_VARIABLES = {
    # One vector width for every ATen kernel: reductions and transcendental functions depend on it.
    "ATEN_CPU_CAPABILITY": "avx2",
    # Threads that never called `torch.set_num_threads` take their OpenMP thread count from here.
    "OMP_NUM_THREADS": "1",
}

os.environ.update(PROFILE_VARIABLES)
