"""Sources whose records have named fields: JSON lines, Parquet, Kafka and Prometheus."""
