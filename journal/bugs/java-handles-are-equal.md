# In Kotlin and Java, any two files were equal

DE6, found by an independent test of devices. An application that kept its files in a `HashMap` sent Bob's letter to Anna.
gobind makes `equals` and `hashCode` of a struct's exported fields, and the facade's handles had none. Each now has a `Serial`, at no cost.

`TestEveryHandleHasAFieldThatJavaCanTellItApartBy` shows it.
