def load_kernels() -> None:
    pass
