"""Programs that use other frameworks, which need a newer Python than the tests do."""
