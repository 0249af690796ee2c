# Tying a stored model to its code

Problem: a model file held the mask and the scaling, but the constants of features and network were only in the code.
With another `ACTIVATION_OFFSET`, an old file loaded and lost 6 points of recall. The tests missed it because each one
saved and loaded with the same code.

| Option | Verdict |
|---|---|
| A version number that developers raise | Forgetting it is the fault itself |
| Read the constants from the file | Any combination would be a supported model, in Python, ONNX and C |
| Hash the source files | A comment would refuse every model |
| Record the values by version, and compare file, record and running code | Chosen. The error names the constant, and files of format 1 take the record of version 1 |

One test fails if a scoring module has a constant that the record lacks. Changed arithmetic leaves the constants alone, so
other tests pin the features of a fixed clip and the scores of a model from 0.1.0. The rule's version is in the hash
that nodes compare, but loading ignores it, since a rule does not affect a stored mask's scores.
