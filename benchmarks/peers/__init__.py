"""fedanswer beside one OpenSearch JVM, on the same corpus, queries and CPUs."""
