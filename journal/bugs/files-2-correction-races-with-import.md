# A corrected file paid an unchanged row twice while the first import ran

- **Found by:** An independent tester (a model).
- **Symptom:** Of two equal rows, the first was corrected while the first import was suspended. Both imports paid the second.
- **Cause:** The correction changed the second row's ordinal, and an id that was not found counted as unused for ever.
- **Fix:** A new attempt fences all earlier ones before it reads their results. [The design](../csv-import.md#the-second-design) has the alternatives.
- **Test:** `import_repetitions::corrected_file_fences_a_running_import_with_and_without_guards`.
- **Cost:** Of two concurrent imports with one name, the earlier stops with an error.
