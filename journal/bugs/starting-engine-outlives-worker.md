# A starting engine process briefly outlives its killed worker

- **Found by:** the project, when a fault script twice failed to delete its temporary directory. It is open, no fix was tried, and it has no test.
- **Symptom:** Scratch directories appeared after the workers had been killed, while the script deleted their parent.
- **Cause, from the files' times and the code:** `EngineProcess` opens its engines before it first reads from its parent, so only then does it notice the parent's exit.
