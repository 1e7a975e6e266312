// Gives the call page, which imports this folder by its path, the package's types.
export * from '../index.js';
