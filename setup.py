"""Builds the native kernels. All other packaging metadata is in pyproject.toml."""

from glob import glob

from setuptools import Extension, setup

SOURCE_DIRECTORY = "src/livestage/compute/numerics/native"

setup(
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
