# Shared layers, read on demand
