"""Builds the native kernels. All other packaging metadata is in pyproject.toml."""

import os
from concurrent.futures import ThreadPoolExecutor
from glob import glob

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE_DIRECTORY = "src/livestage/compute/numerics/native"
MAX_COMPILER_COUNT = 8
"""Limits the memory of a build in a container, which sees all cores of its host."""


class ParallelBuild(build_ext):
    """Compiles the sources of one extension in parallel. `--parallel` only applies to separate extensions."""

    def build_extensions(self):
        compile_serially = self.compiler.compile

        def compile_in_parallel(sources, **options):
            with ThreadPoolExecutor(min(os.cpu_count() or 1, MAX_COMPILER_COUNT)) as pool:
                return list(pool.map(lambda source: compile_serially([source], **options)[0], sources))

        self.compiler.compile = compile_in_parallel
        super().build_extensions()


setup(
    cmdclass={"build_ext": ParallelBuild},
    ext_modules=[
        Extension(
            "livestage.compute.numerics._native",
            sources=sorted(glob(f"{SOURCE_DIRECTORY}/*.cpp")),
            depends=sorted(glob(f"{SOURCE_DIRECTORY}/*.h")),
            # The last three flags let sqrt be vectorized, and keep any CFLAGS from changing the rounding.
            extra_compile_args=[
                "-std=c++17",
                "-O3",
                "-g0",
                "-fvisibility=hidden",
                "-fno-fast-math",
                "-fno-math-errno",
                "-ffp-contract=off",
            ],
            libraries=["dl", "pthread"],
            define_macros=[("Py_LIMITED_API", "0x030B0000")],
            py_limited_api=True,
        )
    ],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
