def replace_mkl_functions() -> None:
    """Redirect libtorch_cpu.so's BLAS and vector-math calls to this module. Needs AVX2 and FMA."""

def set_thread_count(thread_count: int, /) -> None:
    """Set the number of threads that one matrix product may use."""

def list_kernel_forms() -> list[str]:
    """Return the kernel forms that this CPU supports. The first is the fastest, and the default."""

def select_kernel_form(name: str, /) -> None:
    """Use another kernel form, for tests and benchmarks. No product may be running."""

def run_fma_loop(iteration_count: int, /) -> float:
    """Run register-only FMA chains in the selected form, and return the float32 operation count."""
